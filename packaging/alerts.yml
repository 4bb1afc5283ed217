# Prometheus alert rules for obt. Scrape /metrics of every ground node under the job name "obt".
# The nodes decide what is a problem, so each rule merges their reports of obt_problem into one alert.
groups:
  - name: obt
    rules:
      # A failed scrape counts only while no node names an unreachable one.
      - alert: ObtNodeDown
        expr: >-
          max by (node) (obt_problem{kind=~"node_unreachable|tcp_connect_failed"})
          or (up{job="obt"} == 0 unless on () obt_problem{kind=~"node_unreachable|tcp_connect_failed"})
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ or $labels.node $labels.instance }} does not answer."}
      # An archive node names the stream and the transfer only to a scrape with a token.
      - alert: ObtStreamBlocked
        expr: max by (node, stream, transfer, archive) (obt_blocked_stream_info)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: >-
            A failed transfer blocks {{ with $labels.stream }}stream {{ . }}{{ else }}a stream{{ end }} of {{ $labels.node }}.
          description: >-
            {{ with $labels.transfer }}Supply its file again, or run: obt abandon {{ . }}{{ else }}For the stream and its
            remedy, run: obt status{{ end }} --node {{ $labels.archive }}
      # Every kind of problem that has no alert of its own. The metric supplies the severity.
      - alert: ObtProblem
        expr: >-
          max by (kind, severity, node) (obt_problem{
          kind!~"node_unreachable|tcp_connect_failed|blocked_stream|transfer_refused|deadline_at_risk",
          kind!~"storage_nearly_full|missed_pass|data_with_one_copy|plan_running_out"})
        for: 1m
        annotations:
          summary: "{{ $labels.node }} has the problem {{ $labels.kind }}."
          description: "obt status, on an archive node, prints its cause and its remedy."
      - alert: ObtTransferRefused
        expr: max by (node, severity) (obt_problem{kind="transfer_refused"})
        annotations: {summary: "{{ $labels.node }} refused a transfer in the last 6 hours."}
      - alert: ObtDeadlineAtRisk
        expr: max by (node, severity) (obt_problem{kind="deadline_at_risk"})
        for: 1m
        annotations: {summary: "A transfer of {{ $labels.node }} is late or cannot meet its deadline."}
      - alert: ObtStorageNearlyFull
        expr: max by (node, severity) (obt_problem{kind="storage_nearly_full"})
        for: 5m
        annotations: {summary: "Over 90% of the storage of {{ $labels.node }} cannot be evicted."}
      - alert: ObtPassMissed
        expr: max by (node, severity) (obt_problem{kind="missed_pass"})
        for: 2m
        annotations: {summary: "The latest planned pass of {{ $labels.node }} had no contact."}
      - alert: ObtDataWithOneCopy
        expr: max by (node, severity) (obt_problem{kind="data_with_one_copy"})
        for: 5m
        annotations: {summary: "A push of {{ $labels.node }} older than 6 hours has bytes on one machine only."}
      - alert: ObtDataResent
        expr: sum(increase(obt_orbital_repair_bytes_total[6h])) > 0
        labels: {severity: warning}
        annotations: {summary: "An orbital node resent acknowledged data, because a custodian lost it or fell silent."}
      - alert: ObtPlanRunningOut
        expr: max by (severity) (obt_problem{kind="plan_running_out"})
        for: 5m
        annotations: {summary: "The contact plan ends soon. Load the next with obt plan load."}

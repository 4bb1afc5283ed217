# Prometheus alert rules for obt. Scrape /metrics of every ground node under the job name "obt".
groups:
  - name: obt
    rules:
      - alert: ObtNodeDown
        expr: up{job="obt"} == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: ObtStreamBlocked
        expr: max by (node, stream) (obt_problem{kind="blocked_stream"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A failed transfer blocks stream {{ $labels.stream }} of {{ $labels.node }}."
          description: "obt status, on an archive node, prints the command that unblocks it."
      # Every kind of problem that has no alert of its own. The metric supplies the severity.
      - alert: ObtProblem
        expr: >-
          max by (kind, severity, node) (obt_problem{
          kind!~"blocked_stream|transfer_refused|deadline_at_risk|storage_nearly_full",
          kind!~"missed_pass|data_with_one_copy|plan_running_out"})
        for: 1m
        annotations:
          summary: "{{ $labels.node }} has the problem {{ $labels.kind }}."
          description: "obt status, on an archive node, prints its cause and its remedy."
      - alert: ObtTransferRefused
        expr: delta(obt_transfers{state="refused"}[6h]) > 0
        labels: {severity: warning}
        annotations: {summary: "A transfer was refused in the last 6 hours. See obt status --state refused."}
      - alert: ObtDeadlineAtRisk
        expr: obt_deadlines_at_risk > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A transfer is late or cannot meet its deadline."}
      - alert: ObtStorageNearlyFull
        expr: (obt_storage_used_bytes - obt_storage_evictable_bytes) / obt_storage_capacity_bytes > 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 90% of the storage of {{ $labels.node }} cannot be evicted."}
      - alert: ObtPassMissed
        expr: obt_missed_passes > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A planned pass of the last 6 hours had no contact."}
      - alert: ObtDataWithOneCopy
        expr: obt_single_copy_age_seconds > 6 * 3600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A push older than 6 hours has bytes on one machine only."}
      - alert: ObtDataResent
        expr: increase(obt_orbital_repair_bytes_total[6h]) > 0
        labels: {severity: warning}
        annotations: {summary: "An orbital node resent acknowledged data, because a custodian lost it or fell silent."}
      - alert: ObtPlanRunningOut
        expr: obt_plan_remaining_seconds < 24 * 3600
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The contact plan ends within a day. Run obt plan load."}

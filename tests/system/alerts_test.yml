# For `promtool test rules`: ten healthy minutes, then every condition at once.
rule_files: [../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="obt"}', values: 1+0x10 0+0x10}
      - {series: 'obt_problem{kind="blocked_stream",node="sat-01",stream="s",instance="a"}', values: &fault _x11 1+0x10}
      - {series: 'obt_blocked_stream_info{node="sat-01",stream="s",transfer="ID",archive="gw",instance="a"}', values: *fault}
      - {series: 'obt_blocked_stream_info{node="sat-01",stream="s",transfer="ID",archive="gw",instance="b"}', values: *fault}
      - {series: 'obt_problem{kind="store_unavailable",severity="critical"}', values: *fault}
      - {series: 'obt_problem{kind="transfer_refused"}', values: *fault}
      - {series: 'obt_problem{kind="deadline_at_risk"}', values: *fault}
      - {series: 'obt_problem{kind="storage_nearly_full",node="gs-01",instance="a"}', values: *fault}
      - {series: 'obt_problem{kind="storage_nearly_full",node="gs-01",instance="b"}', values: *fault}
      - {series: 'obt_problem{kind="missed_pass"}', values: *fault}
      - {series: 'obt_problem{kind="data_with_one_copy"}', values: *fault}
      - {series: 'obt_problem{kind="plan_running_out"}', values: *fault}
      - {series: obt_orbital_repair_bytes_total, values: 0+0x10 65536+0x10}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 20m, exp_samples: [{labels: "{}", value: 10}]}
    alert_rule_test:
      - alertname: ObtStreamBlocked
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: critical, node: sat-01, stream: s, transfer: ID, archive: gw}
            exp_annotations:
              summary: A failed transfer blocks stream s of sat-01.
              description: "Supply its file again, or run: obt abandon ID --node gw"
  # A dead gateway is one alert, however many nodes notice it.
  - interval: 1m
    input_series:
      - {series: 'up{job="obt",instance="a"}', values: 0+0x10}
      - {series: 'obt_problem{kind="node_unreachable",node="gw",instance="b"}', values: 1+0x10}
      - {series: 'obt_problem{kind="tcp_connect_failed",node="gw",instance="c"}', values: 1+0x10}
    alert_rule_test:
      - alertname: ObtNodeDown
        eval_time: 5m
        exp_alerts: [{exp_labels: {severity: critical, node: gw}, exp_annotations: {summary: gw does not answer.}}]
  # A scrape without a token lacks the stream and the transfer.
  - interval: 1m
    input_series:
      - {series: 'obt_blocked_stream_info{node="sat-01",archive="gw"}', values: 1+0x10}
    alert_rule_test:
      - alertname: ObtStreamBlocked
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, node: sat-01, archive: gw}
            exp_annotations:
              summary: A failed transfer blocks a stream of sat-01.
              description: "For the stream and its remedy, run: obt status --node gw"

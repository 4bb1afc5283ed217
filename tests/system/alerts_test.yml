# For `promtool test rules`: ten healthy minutes, then every condition at once.
rule_files: [../../packaging/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="obt"}', values: 1+0x10 0+0x10}
      - {series: 'obt_problem{kind="blocked_stream",node="sat-01",stream="s",instance="a"}', values: _x11 1+0x10}
      - {series: 'obt_problem{kind="blocked_stream",node="sat-01",stream="s",instance="b"}', values: _x11 1+0x10}
      - {series: 'obt_problem{kind="store_unavailable",severity="critical"}', values: _x11 1+0x10}
      - {series: 'obt_transfers{state="refused"}', values: 3+0x10 4+0x10}
      - {series: obt_deadlines_at_risk, values: 0+0x10 1+0x10}
      - {series: obt_storage_capacity_bytes, values: 100+0x21}
      - {series: obt_storage_used_bytes, values: 99+0x21}
      - {series: obt_storage_evictable_bytes, values: 50+0x10 0+0x10}
      - {series: obt_missed_passes, values: 0+0x10 1+0x10}
      - {series: obt_single_copy_age_seconds, values: 600+0x10 30000+0x10}
      - {series: obt_orbital_repair_bytes_total, values: 0+0x10 65536+0x10}
      - {series: obt_plan_remaining_seconds, values: 500000+0x10 3600+0x10}
    promql_expr_test:
      - {expr: count(ALERTS), eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 20m, exp_samples: [{labels: "{}", value: 10}]}

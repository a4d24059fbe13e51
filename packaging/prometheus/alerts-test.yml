rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'roost_label_spare_seconds{owner="a",label="n"}', values: "60 -60 60 60 -60x5" }
      - { series: 'roost_label_failed{owner="a",label="n"}', values: "1x9" }
      - { series: 'roost_label_problems{owner="a",label="n"}', values: "0x8 2" }
      - { series: 'roost_label_running{owner="a",label="n"}', values: "1x8 0" }
      - { series: 'roost_label_success_age_seconds{owner="a",label="n"}', values: "87000x8 90001" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname=~"RoostNight.*",alertstate="firing"}', eval_time: 3m, exp_samples: [] }
      - expr: 'count by (alertname) (ALERTS{label="n",alertstate="firing"})'
        eval_time: 9m
        exp_samples:
          - { labels: '{alertname="RoostNightLate"}', value: 1 }
          - { labels: '{alertname="RoostNightFailed"}', value: 1 }
          - { labels: '{alertname="RoostNightIncomplete"}', value: 1 }
          - { labels: '{alertname="RoostNightMissed"}', value: 1 }
  # The first night's script dies after its import, and then no night comes.
  - interval: 1m
    input_series:
      - { series: 'roost_label_success_age_seconds{owner="night",label="import"}', values: "0+60x1600" }
      - { series: 'roost_label_success_age_seconds{owner="a",label="import"}', values: "0x1600" }
    promql_expr_test:
      - expr: 'count by (alertname, owner) (ALERTS{alertname=~"RoostNight.*",alertstate="firing"})'
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="RoostNightStopped",owner="night"}', value: 1 }]
      - expr: 'count(ALERTS{alertname="RoostNightNeverRan",alertstate="firing"})'
        eval_time: 25h
        exp_samples: [{ labels: "{}", value: 1 }]
  # A later night dies before its import.
  - interval: 1m
    input_series:
      - { series: 'roost_label_success_age_seconds{owner="night",label="night-start"}', values: "0+60x60" }
      - { series: 'roost_label_success_age_seconds{owner="night",label="import"}', values: "72000+60x60" }
      - { series: 'roost_label_success_age_seconds{owner="night",label="night"}', values: "71000+60x60" }
      - { series: 'roost_label_success_age_seconds{owner="night",label="news"}', values: "70000+60x60" }
      - { series: 'roost_label_running{owner="night",label="news"}', values: "0x60" }
    promql_expr_test:
      - expr: 'count by (alertname) (ALERTS{alertname=~"RoostNight.*",alertstate="firing"})'
        eval_time: 10m
        exp_samples: [{ labels: '{alertname="RoostNightStopped"}', value: 1 }]
  # A scan that follows its import may run for hours.
  - interval: 1m
    input_series:
      - { series: 'roost_label_success_age_seconds{owner="night",label="import"}', values: "0+60x60" }
      - { series: 'roost_label_success_age_seconds{owner="night",label="night"}', values: "70000+60x60" }
      - { series: 'roost_label_running{owner="night",label="night"}', values: "0 0 1x58" }
    promql_expr_test:
      - { expr: 'ALERTS{alertname=~"RoostNight.*"}', eval_time: 1h, exp_samples: [] }

rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: ordinary churn is quiet
    interval: 15s
    input_series:
      - {series: 'mayfly_ready', values: '1x60'}
      - {series: 'mayfly_instances{shard="0"}', values: '5000x60'}
      - {series: 'mayfly_instance_events_total{shard="0",event="lost"}', values: '0+1x60'}
      - {series: 'mayfly_fenced_copies_total', values: '0+2x60'}
      - {series: 'mayfly_refused_writes_total', values: '0x60'}
      - {series: 'mayfly_backing_requests_total{outcome="answered"}', values: '0+10000x60'}
      - {series: 'mayfly_backing_requests_total{outcome="failed"}', values: '0+3x60'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 12m, exp_samples: []}

  - name: a storm, zombies and an outage each fire
    interval: 15s
    input_series:
      - {series: 'mayfly_ready', values: '1x60'}
      - {series: 'mayfly_instances{shard="0"}', values: '5000x60'}
      - {series: 'mayfly_instance_events_total{shard="0",event="lost"}', values: '0x42 100+100x3 400x10'}
      - {series: 'mayfly_fenced_copies_total', values: '0+50x60'}
      - {series: 'mayfly_refused_writes_total', values: '0+5x60'}
      - {series: 'mayfly_backing_requests_total{outcome="answered"}', values: '0x60'}
      - {series: 'mayfly_backing_requests_total{outcome="failed"}', values: '0+30x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="MayflyReclaimStorm"}', value: 1}
          - {labels: '{alertname="MayflyZombieInstances"}', value: 1}
          - {labels: '{alertname="MayflyWriteBacklog"}', value: 1}
          - {labels: '{alertname="MayflyBucketUnreachable"}', value: 1}

  - name: a gap in the access log fires
    interval: 15s
    input_series:
      - {series: 'mayfly_ready', values: '1x60'}
      - {series: 'mayfly_access_log_lost_lines_total', values: '0x20 7x40'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="MayflyAccessLogLosingLines"}', value: 1}

  - name: a stopped sweep and a lost object each fire
    interval: 15s
    input_series:
      - {series: 'mayfly_ready', values: '1x60'}
      - {series: 'mayfly_sweep_held_segments', values: '0x20 5000x40'}
      - {series: 'mayfly_history_at_risk', values: '0x20 1x40'}
      - {series: 'mayfly_history_repairs_total', values: '0x10 1x50'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="MayflySweepStopped"}', value: 1}
          - {labels: '{alertname="MayflyHistoryAtRisk"}', value: 1}
          - {labels: '{alertname="MayflyHistoryRepaired"}', value: 1}

  - name: each of a gateway's verdicts fires once it has lasted, on an idle store too
    interval: 15s
    input_series:
      - {series: 'mayfly_ready', values: '1x60'}
      - {series: 'mayfly_problem{problem="bucket-unreachable"}', values: '0x4 1 0x14 1x40'}
      - {series: 'mayfly_problem{problem="bucket-versioned"}', values: '0x4 1 0x14 1x40'}
      - {series: 'mayfly_problem{problem="linked-bucket-unusable"}', values: '0x4 1 0x14 1x40'}
      - {series: 'mayfly_problem{problem="catalog-unreachable"}', values: '0x4 1 0x14 1x40'}
      - {series: 'mayfly_problem{problem="member-down"}', values: '0x4 1 0x14 1x40'}
      - {series: 'mayfly_problem{problem="member-without-bucket"}', values: '0x4 1 0x14 1x40'}
      - {series: 'mayfly_problem{problem="catalog-nearly-full"}', values: '0x4 1 0x14 1x40'}
      - {series: 'mayfly_problem{problem="catalog-full"}', values: '0x4 1 0x14 1x40'}
      - {series: 'mayfly_problem{problem="functions-missing"}', values: '0x4 1 0x14 1x40'}
      - {series: 'mayfly_problem{problem="functions-unreachable"}', values: '0x4 1 0x14 1x40'}
      - {series: 'mayfly_problem{problem="functions-broken"}', values: '0x4 1 0x14 1x40'}
      - {series: 'mayfly_problem{problem="link-blocked"}', values: '0x4 1 0x14 1x40'}
      - {series: 'mayfly_problem{problem="users-file-broken"}', values: '0x4 1 0x14 1x40'}
    promql_expr_test:
      - {expr: 'ALERTS{alertstate="firing"}', eval_time: 90s, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="MayflyBucketUnreachable"}', value: 1}
          - {labels: '{alertname="MayflyBucketVersioned"}', value: 1}
          - {labels: '{alertname="MayflyLinkedBucketUnusable"}', value: 1}
          - {labels: '{alertname="MayflyCatalogUnreachable"}', value: 1}
          - {labels: '{alertname="MayflyCatalogMemberImpaired"}', value: 2}
          - {labels: '{alertname="MayflyCatalogNearlyFull"}', value: 1}
          - {labels: '{alertname="MayflyCatalogFull"}', value: 1}
          - {labels: '{alertname="MayflyFunctionsUnreachable"}', value: 4}
          - {labels: '{alertname="MayflyUsersFileBroken"}', value: 1}

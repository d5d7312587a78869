# Prometheus rules for Mayfly. docs/guide/operate.md says what to do about each.
# A gateway decides what is a problem, and exports its verdicts as mayfly_problem. The other rules watch rates over minutes.
# Check a change with: promtool test rules deploy/alerts_test.yml
groups:
  - name: mayfly
    rules:
      # The platform takes 2 to 5 % of instances an hour. A storm takes that in a minute.
      - alert: MayflyReclaimStorm
        expr: |
          sum(increase(mayfly_instance_events_total{event="lost"}[2m]))
            > clamp_min(0.03 * sum(max by (shard) (max_over_time(mayfly_instances[2m]))), 4)
        labels: {severity: warning}
        annotations:
          summary: Many instances were lost at once. Reads go on, some more slowly.

      - alert: MayflyRecoveryBehind
        expr: sum(mayfly_degraded_stripes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Hot data has been below full redundancy for five minutes.

      - alert: MayflyZombieInstances
        expr: |
          sum(increase(mayfly_fenced_copies_total[10m]))
            > clamp_min(0.05 * sum(max by (shard) (max_over_time(mayfly_instances[10m]))), 10)
        labels: {severity: warning}
        annotations:
          summary: Many duplicate or revived instances are being fenced. They serve nothing, but cost time.

      - alert: MayflyWriteBacklog
        expr: sum(rate(mayfly_refused_writes_total[1m])) > 0 or sum(min_over_time(mayfly_writers_waiting[1m])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The bucket takes writes more slowly than they arrive, so writers wait or get SlowDown.

      - alert: MayflyScratchDiskFailing
        expr: sum(increase(mayfly_scratch_failures_total[5m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A gateway's scratch disk is full or broken, so slow clients may be refused or delay others.

      - alert: MayflyBucketUnreachable
        expr: |
          max(mayfly_problem{problem="bucket-unreachable"}) > 0
          or sum(rate(mayfly_backing_requests_total{outcome="failed"}[1m]))
            > 0.5 * sum(rate(mayfly_backing_requests_total{outcome!="abandoned"}[1m]))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The bucket does not answer. Writes are refused, and only what is in memory can be read.

      - alert: MayflyBucketExpires
        expr: max(mayfly_problem{problem="bucket-expires"}) > 0
        labels: {severity: critical}
        annotations:
          summary: A lifecycle rule of the bucket would delete or archive stored data. Writes are refused until it is removed.

      - alert: MayflyBucketVersioned
        expr: max(mayfly_problem{problem="bucket-versioned"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The bucket has versioning on, so deleted bytes stay in it and are billed.

      - alert: MayflyLinkedBucketUnusable
        expr: max(mayfly_problem{problem="linked-bucket-unusable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A linked bucket does not answer, or refuses the link's credentials.

      - alert: MayflyCatalogUnreachable
        expr: max(mayfly_problem{problem="catalog-unreachable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The catalog has no majority, or a gateway cannot reach it. Requests are refused.

      - alert: MayflyCatalogMemberImpaired
        expr: max by (problem) (mayfly_problem{problem=~"member-down|member-without-bucket"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A catalog member does not answer, or cannot use the bucket.

      - alert: MayflyLifecyclePaused
        expr: max(mayfly_problem{problem="lifecycle-paused"}) > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: No lifecycle rule has run since a restore. Read them with `mayfly lifecycle`, and then resume them.

      - alert: MayflyGatewaysApart
        expr: max by (problem) (mayfly_problem{problem=~"gateway-unreachable|gateways-disagree"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A gateway does not answer the others, or has another --max-instances or --zones. `mayfly status` names it.

      - alert: MayflyNodeSlow
        expr: max by (problem) (mayfly_problem{problem=~"gateway-slow|member-slow"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: A gateway or a catalog member is far slower than its peers. `mayfly status` names it.

      - alert: MayflyCatalogNearlyFull
        expr: max(mayfly_problem{problem="catalog-nearly-full"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The catalog will soon refuse new objects.

      - alert: MayflyCatalogFull
        expr: max(mayfly_problem{problem="catalog-full"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The catalog is full, and refuses new objects. Reads and deletes go on.

      - alert: MayflyFunctionsUnreachable
        expr: max by (problem) (mayfly_problem{problem=~"functions-missing|functions-unreachable|functions-broken|functions-slow|hosts-short|budget-reached|link-blocked"}) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Functions are missing, refused, broken, slow, over budget or cannot connect, so reads come from the bucket.

      - alert: MayflyTrafficCrossesZones
        expr: max(mayfly_problem{problem="traffic-crosses-zones"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A zone has no ready gateway, so its agents use another's, at $0.02 a GB.

      - alert: MayflyGatewayNotReady
        expr: mayfly_ready == 0 or absent(mayfly_ready)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A gateway cannot serve. Its /readyz says why.

      - alert: MayflyReadsFailing
        expr: sum(rate(mayfly_s3_failures_total{operation=~"GetObject|ResumeRead"}[2m])) > 0
        labels: {severity: critical}
        annotations:
          summary: Reads are failing, which no loss of instances should cause.

      - alert: MayflyUsersFileBroken
        expr: max(mayfly_problem{problem="users-file-broken"}) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: A gateway cannot use its users file. It grants nothing new, and refuses all keys after five minutes if it cannot read the file at all.

      - alert: MayflyAccessLogLosingLines
        expr: sum(increase(mayfly_access_log_lost_lines_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A gateway's access log lacks requests, because its disk is full, broken or too slow. Requests are still served.

      - alert: MayflyBytesMissing
        expr: max(mayfly_problem{problem="bytes-missing"}) > 0
        labels: {severity: critical}
        annotations:
          summary: The bucket lacks the bytes of some of the newest objects. It may be a copy that was made while the store ran.

      - alert: MayflyKeysMissing
        expr: max(mayfly_problem{problem="keys-missing"}) > 0
        labels: {severity: warning}
        annotations:
          summary: A rebuild found no bytes for the first write of some keys. If members lost their disks too, those writes may have been acknowledged.

      - alert: MayflyGarbageStays
        expr: max by (problem) (mayfly_problem{problem=~"garbage-stays|garbage-awaits-gateway"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Deleted and replaced bytes stay in the bucket, and are billed. `mayfly status` says why.

      - alert: MayflySweepStopped
        expr: max(mayfly_sweep_held_segments) > 0
        labels: {severity: critical}
        annotations:
          summary: Too much of the bucket looks unreferenced, so the sweep deletes nothing. The catalog may have lost references.

      - alert: MayflyHistoryAtRisk
        expr: max(mayfly_history_at_risk) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The bucket has lost an object of the log or a checkpoint, and the repair has not succeeded. Do not restart the catalog.

      - alert: MayflyCatalogDamaged
        expr: max(mayfly_problem{problem="catalog-damaged"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The catalog was rebuilt from a damaged checkpoint, so some keys get no answer.

      - alert: MayflyHistoryRepaired
        expr: sum(increase(mayfly_history_repairs_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: Something deleted an object of the log or a checkpoint. That is repaired, but it may delete segments too.

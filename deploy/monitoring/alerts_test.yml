# promtool test rules alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: an election is silent, and an outage in which no server answers is not
    interval: 15s
    input_series:
      - { series: 'tine_consensus_is_leader{instance="server1"}', values: "1 0 0 0 0 0 0 0 stale" }
      - { series: 'tine_consensus_is_leader{instance="server2"}', values: "0 0 1 1 1 1 1 1 stale" }
    promql_expr_test:
      - { eval_time: 45s, expr: 'ALERTS{alertname="TineNoLeader", alertstate="firing"}', exp_samples: [] }
      - eval_time: 3m
        expr: count(ALERTS{alertname="TineNoLeader", alertstate="firing"})
        exp_samples: [{ value: 1 }]

  - name: followers, which report no backup, do not hide or cause a stale one
    interval: 1m
    input_series:
      - { series: 'tine_server_last_backup_timestamp_seconds{instance="server1"}', values: "0x600" }
      - { series: 'tine_server_last_backup_timestamp_seconds{instance="server2"}', values: "0+60x240 14400x360" }
    promql_expr_test:
      - { eval_time: 6h, expr: 'ALERTS{alertname="TineBackupStale"}', exp_samples: [] }
      - eval_time: 9h
        expr: count(ALERTS{alertname="TineBackupStale", alertstate="firing"})
        exp_samples: [{ value: 1 }]

  - name: a lag of the backups' log alerts only if it lasts
    interval: 1m
    input_series:
      - { series: 'tine_server_backup_lag_seconds{instance="server1"}', values: "0x10" }
      - { series: 'tine_server_backup_lag_seconds{instance="server2"}', values: "2 30 2 2 60+60x6" }
    promql_expr_test:
      - { eval_time: 3m, expr: 'ALERTS{alertname="TineBackupBehind"}', exp_samples: [] }
      - eval_time: 7m
        expr: count(ALERTS{alertname="TineBackupBehind", alertstate="firing"})
        exp_samples: [{ value: 1 }]

  - name: a disk that fills within a week alerts, and one that lasts for months does not
    interval: 5m
    input_series:
      - { series: 'tine_server_disk_free_bytes{instance="server1"}', values: "60000000000-40000000x144" }
      - { series: 'tine_server_disk_free_bytes{instance="server2"}', values: "900000000000-40000000x144" }
    promql_expr_test:
      - { eval_time: 5h, expr: 'ALERTS{alertname="TineServerDiskFilling"}', exp_samples: [] }
      - eval_time: 12h
        expr: count by (instance) (ALERTS{alertname="TineServerDiskFilling", alertstate="firing"})
        exp_samples: [{ labels: '{instance="server1"}', value: 1 }]

  - name: a suspended collection is not a stalled one
    interval: 1m
    input_series:
      - { series: tine_gc_last_cycle_timestamp_seconds, values: "0x360" }
      - { series: tine_gc_suspended, values: "1x180 0x180" }
    promql_expr_test:
      - { eval_time: 170m, expr: 'ALERTS{alertname="TineCollectionStalled"}', exp_samples: [] }
      - eval_time: 5h
        expr: count(ALERTS{alertname="TineCollectionStalled", alertstate="firing"})
        exp_samples: [{ value: 1 }]

  - name: one upgrade is silent, and a crash loop is not
    interval: 1m
    input_series:
      - { series: 'tine_host_worker_generation{instance="upgraded"}', values: "1x10 2x10" }
      - { series: 'tine_host_worker_generation{instance="crashing"}', values: "1+1x20" }
    promql_expr_test:
      - eval_time: 15m
        expr: count by (instance) (ALERTS{alertname="TineWorkerRestarting"})
        exp_samples: [{ labels: '{instance="crashing"}', value: 1 }]

  - name: a host that returns within an hour is silent, and one that left with mounts is not
    interval: 1m
    input_series:
      - { series: tine_catalog_oldest_lapsed_mount_seconds, values: "0+60x50 0+60x100" }
    promql_expr_test:
      - { eval_time: 100m, expr: 'ALERTS{alertname="TineLapsedHostsHoldMounts"}', exp_samples: [] }
      - eval_time: 2h
        expr: count(ALERTS{alertname="TineLapsedHostsHoldMounts", alertstate="firing"})
        exp_samples: [{ value: 1 }]

  - name: a burst that queues for the store is silent, and a lasting overload is not
    interval: 15s
    input_series:
      - { series: 'tine_store_under_pressure{job="tine-host", instance="host1"}', values: "0x40 1x3 0x75 1x80" }
    promql_expr_test:
      - { eval_time: 16m, expr: 'ALERTS{alertname="TineStoreOverloaded", alertstate="firing"}', exp_samples: [] }
      - eval_time: 40m
        expr: count(ALERTS{alertname="TineStoreOverloaded", alertstate="firing"})
        exp_samples: [{ value: 1 }]

  - name: staged packs alert once they are old, and again before they fill the file
    interval: 1m
    input_series:
      - { series: tine_staging_oldest_pack_seconds, values: "0+60x20" }
      - { series: tine_staging_packs, values: "0+1x20" }
      - { series: tine_staging_pack_bytes, values: "0+1000000x20" }
      - { series: tine_staging_capacity_bytes, values: "20000000x20" }
    promql_expr_test:
      - { eval_time: 1m, expr: 'ALERTS{alertname="TineCheckpointsNotStored"}', exp_samples: [] }
      - { eval_time: 5m, expr: 'count(ALERTS{alertname="TineCheckpointsNotStored"})', exp_samples: [{ value: 1 }] }
      - { eval_time: 5m, expr: 'ALERTS{alertname="TineStagingNearlyFull"}', exp_samples: [] }
      - { eval_time: 12m, expr: 'count(ALERTS{alertname="TineStagingNearlyFull"})', exp_samples: [{ value: 1 }] }

  - name: a staging file alerts while it is full or rejects packs, until the store takes them
    interval: 1m
    input_series:
      - { series: 'tine_staging_oldest_pack_seconds{instance="full"}', values: "60+60x20 0x10" }
      - { series: 'tine_staging_used_bytes{instance="full"}', values: "19500000x30" }
      - { series: 'tine_staging_capacity_bytes{instance="full"}', values: "20000000x30" }
      - { series: 'tine_staging_oldest_pack_seconds{instance="rejecting"}', values: "60+60x20 0x10" }
      - { series: 'tine_staging_rejected_packs_total{instance="rejecting"}', values: "0+1x20 20x10" }
    promql_expr_test:
      - { eval_time: 18m, expr: 'count(ALERTS{alertname="TineStagingNearlyFull"})', exp_samples: [{ value: 2 }] }
      - { eval_time: 23m, expr: 'ALERTS{alertname="TineStagingNearlyFull"}', exp_samples: [] }

  - name: each fault of a gateway alerts, and a caller's own errors do not
    interval: 1m
    input_series:
      - { series: 'up{job="tine-gateway", instance="a"}', values: "1x20 0x20" }
      - { series: 'tine_gateway_control_contact_age_seconds{instance="b"}', values: "0x20 60+60x20" }
      - { series: 'tine_gateway_hosts{instance="b", state="accepting"}', values: "3x20 0x20" }
      - { series: 'tine_gateway_call_duration_seconds_count{instance="b", code="limit_exceeded"}', values: "0+100x41" }
      - { series: 'tine_gateway_call_duration_seconds_count{instance="b", code="unavailable"}', values: "0x20 50+50x20" }
    promql_expr_test:
      - { eval_time: 20m, expr: 'ALERTS{alertname=~"TineGateway.*"}', exp_samples: [] }
      - eval_time: 40m
        expr: count(ALERTS{alertname=~"TineGateway.*", alertstate="firing"})
        exp_samples: [{ value: 4 }]

# Prometheus alert rules for one cluster. alerts_test.yml has their unit tests.
groups:
  - name: tine-control
    rules:
      - alert: TineNoLeader
        expr: (max(tine_consensus_is_leader) or vector(0)) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "No server leads. Forks and checkpoints are refused, and mounts turn read-only after the grace window."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#no-leader
      - alert: TineServerDown
        expr: up{job="tine-server"} == 0 or tine_consensus_is_rejoining == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down or has not rejoined, so it does not vote."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-server-is-down
      - alert: TineServerUnreachable
        expr: tine_consensus_unreachable_members > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The leader {{ $labels.instance }} cannot reach {{ $value }} of the servers."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-server-is-down
      - alert: TineControlOverloaded
        expr: sum(tine_server_queued_calls) > 100 or max(rate(tine_consensus_apply_seconds_total[5m])) > 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Calls wait for admission, or the catalog is near saturation."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#forks-or-checkpoints-are-slow
      - alert: TineServerDiskFilling
        expr: >-
          tine_server_disk_free_bytes < 5e9
          or (predict_linear(tine_server_disk_free_bytes[1d], 7 * 86400) < 0 and tine_server_disk_free_bytes offset 6h)
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full, or will be within a week. A server stops when it is."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-disk-is-full
      - alert: TineBackupStale
        expr: time() - max(tine_server_last_backup_timestamp_seconds) > 3 * 3600
        for: 90m
        labels: { severity: warning }
        annotations:
          summary: "The newest backup of the catalog is over three hours old."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#backups-are-behind
      - alert: TineBackupBehind
        expr: max(tine_server_backup_lag_seconds) > 10
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A restore of the catalog would lose the last {{ $value | humanizeDuration }} of changes."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#backups-are-behind
      - alert: TineLapsedHostsHoldMounts
        expr: max(tine_catalog_oldest_lapsed_mount_seconds) > 3600
        labels: { severity: warning }
        annotations:
          summary: "A host with mounts has been gone for {{ $value | humanizeDuration }}. Its pins keep garbage."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#hosts-have-left
      - alert: TineRestoredCheckpointsCorrupt
        expr: max(tine_catalog_corrupt_checkpoints) > 0
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} checkpoints of the restored catalog have lost packs."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#the-catalog-is-lost
      - alert: TineCheckpointsNotStored
        expr: max(tine_staging_oldest_pack_seconds) > 120
        labels: { severity: warning }
        annotations:
          summary: "A checkpoint has waited on the servers for {{ $value | humanizeDuration }}."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#checkpoints-are-not-in-the-store
      - alert: TineStagingNearlyFull
        # A full file stops growing just below its capacity, so the prediction alone would end the alert.
        expr: >-
          (predict_linear(tine_staging_pack_bytes[2m], 600) + 4096 * predict_linear(tine_staging_packs[2m], 600)
          > tine_staging_capacity_bytes
          or tine_staging_used_bytes > 0.95 * tine_staging_capacity_bytes
          or increase(tine_staging_rejected_packs_total[10m]) > 0)
          and tine_staging_oldest_pack_seconds > 30
        labels: { severity: critical }
        annotations:
          summary: "The staging file of {{ $labels.instance }} is full, or will be within 10 minutes."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#checkpoints-are-not-in-the-store
      - alert: TineCertificateExpiring
        expr: tine_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-certificate-expires
  - name: tine-hosts
    rules:
      - alert: TineHostDown
        expr: up{job="tine-host"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The daemon on {{ $labels.instance }} does not answer."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-host-is-down
      - alert: TineHostDisconnected
        expr: tine_host_connected == 0
        for: 30s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot renew its leases."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-mount-is-read-only
      - alert: TineMountsReadOnly
        expr: sum(tine_host_mounts{state="read_only"}) > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} mounts are read-only for lack of a confirmed lease."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-mount-is-read-only
      - alert: TineMountsFenced
        expr: tine_host_mounts{state="fenced"} > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} mounts on {{ $labels.instance }} have lost their workspace and need rescue or discard."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-mount-is-fenced
      - alert: TineMountsUnrecovered
        expr: tine_host_unrecovered_mounts > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} could not open {{ $value }} of its mounts at start-up."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-host-is-down
      - alert: TineWorkerRestarting
        expr: delta(tine_host_worker_generation[15m]) > 3
        labels: { severity: warning }
        annotations:
          summary: "The worker on {{ $labels.instance }} is replaced repeatedly."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-host-is-down
      - alert: TineHostDiskLow
        expr: tine_layer_free_bytes < 5e9
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Layers on {{ $labels.instance }} may take only {{ $value | humanize }}B more before writers get ENOSPC."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-disk-is-full
      - alert: TineAutosaveFailing
        expr: increase(tine_host_autosave_failures_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Autosaves fail on {{ $labels.instance }}, so changes exist only on its disk."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#the-store-fails
      - alert: TineForksSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tine_host_call_duration_seconds_bucket{method="Fork", code="ok"}[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of fork is {{ $value | humanizeDuration }}."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#forks-or-checkpoints-are-slow
      - alert: TineCheckpointsSlow
        expr: histogram_quantile(0.9, sum by (le) (rate(tine_host_call_duration_seconds_bucket{method="CreateCheckpoint", code="ok"}[5m]))) > 2
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The p90 of checkpoint is {{ $value | humanizeDuration }}."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#forks-or-checkpoints-are-slow
  - name: tine-gateways
    rules:
      - alert: TineGatewayDown
        expr: up{job="tine-gateway"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-gateway-fails
      - alert: TineGatewayCutOff
        expr: tine_gateway_control_contact_age_seconds > 30
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot reach the servers. After 2 minutes of that it rejects every call."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-gateway-fails
      - alert: TineGatewayCannotPlaceMounts
        expr: tine_gateway_hosts{state="accepting"} == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} reaches no host that accepts a mount, so its forks fail."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-gateway-fails
      - alert: TineGatewayCallsFailing
        expr: >-
          sum by (instance) (rate(tine_gateway_call_duration_seconds_count{code=~"unavailable|outcome_unknown|internal"}[5m]))
          / sum by (instance) (rate(tine_gateway_call_duration_seconds_count[5m])) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the calls to {{ $labels.instance }} fail through no fault of their callers."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-gateway-fails

  - name: tine-data
    rules:
      - alert: TineReadsFailing
        expr: increase(tine_fuse_errors_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Jobs on {{ $labels.instance }} get EIO."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#the-store-fails
      - alert: TineStoreFailing
        expr: sum(rate(tine_store_errors_total[5m])) / sum(rate(tine_store_request_duration_seconds_count[5m])) > 0.05
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the calls to the object store fail."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#the-store-fails
      - alert: TineStoreOverloaded
        expr: avg(avg_over_time(tine_store_under_pressure{job="tine-host"}[5m])) > 0.25
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The store's capacity delays the hosts {{ $value | humanizePercentage }} of the time."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#the-store-is-overloaded
      - alert: TineStoreThrottling
        expr: sum(rate(tine_store_throttled_total[5m])) / sum(rate(tine_store_attempts_total[5m])) > 0.01
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The store throttles {{ $value | humanizePercentage }} of its requests."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#the-store-is-overloaded
      - alert: TineStoreQueueFull
        expr: increase(tine_store_queue_rejections_total[5m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The {{ $labels.class }} queue of {{ $labels.instance }} is full, so store requests fail."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#the-store-is-overloaded
      - alert: TineStoreRejected
        expr: tine_store_rejected == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The store of {{ $labels.instance }} is not the cluster's, or denies access."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#a-node-rejects-its-store
      - alert: TineUploadedPackMissing
        expr: increase(tine_server_pack_confirmations_total{result="missing"}[10m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "The leader {{ $labels.instance }} did not find an uploaded pack in the cluster's store."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#an-uploaded-pack-is-missing
      - alert: TineStoreEndpointDown
        expr: avg by (endpoint) (tine_store_endpoint_healthy) < 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Nodes avoid the store endpoint {{ $labels.endpoint }}."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#the-store-fails
      - alert: TineStoreEndpointCorrupts
        expr: sum by (endpoint) (increase(tine_store_corrupt_replies_total[1h])) > 0
        labels: { severity: warning }
        annotations:
          summary: "The store endpoint {{ $labels.endpoint }} has returned wrong bytes of intact objects."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#an-endpoint-corrupts-replies
      - alert: TineCacheCorrupt
        expr: increase(tine_cache_corrupt_blocks_total[1h]) > 10
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} returns damaged cache blocks."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#data-is-corrupt
      - alert: TineSnapshotDamaged
        expr: max(tine_gc_damaged_workspaces) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "Collection cannot read the trees of {{ $value }} workspaces."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#data-is-corrupt
      - alert: TineStoreLostData
        expr: sum(increase(tine_scrub_marked_checkpoints_total[1d])) > 0 and max(tine_scrub_corrupt_checkpoints) > 0
        labels: { severity: critical }
        annotations:
          summary: "The scrub has found checkpoints whose data the store has lost or changed."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#the-scrub-has-found-a-loss
      - alert: TinePacksSuspect
        expr: max(tine_scrub_suspect_packs) > 0
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} packs are missing, changed or unreadable in the store."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#the-scrub-has-found-a-loss
      - alert: TineScrubLate
        expr: min(tine_scrub_last_pass_age_seconds) > 30 * 86400
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "A loss of the last {{ $value | humanizeDuration }} may not have been found yet."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#the-scrub-is-late
      - alert: TineCollectionSkipping
        expr: sum(increase(tine_gc_failures_total[1d])) > 0
        for: 25h
        labels: { severity: warning }
        annotations:
          summary: "For over a day the store has failed to delete some packs, or to read some trees."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#garbage-is-not-collected
      - alert: TineCollectionStalled
        expr: time() - max(tine_gc_last_cycle_timestamp_seconds) > 3600 unless max(tine_gc_suspended) == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "No garbage collection has finished for over an hour."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#garbage-is-not-collected
      - alert: TineCollectionSuspended
        expr: max(tine_gc_suspended) == 1
        for: 1d
        labels: { severity: warning }
        annotations:
          summary: "Garbage collection has been suspended for a day."
          runbook_url: https://github.com/nuvola-labs/tine/blob/main/docs/operations.md#garbage-is-not-collected

# For `promtool test rules`. A cluster is healthy for an hour, and then all goes wrong at once.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: sluice_scheduler_leads, values: 1x60 0x60 }
      - { series: 'sluice_schedulers{state="down"}', values: 0x60 1x60 }
      - { series: sluice_credential_expiry_timestamp_seconds, values: 2597000x121 }
      - { series: sluice_term, values: 1x50 2x9 3+1x60 }
      - { series: sluice_datasets_at_risk, values: 0x40 1x19 0 1x60 }
      - { series: sluice_datasets_unreadable, values: 0x60 1x60 }
      - { series: sluice_nights_undelivered, values: 0x60 1x60 }
      - { series: sluice_differing_files, values: 0x60 1x60 }
      - { series: sluice_free_bytes, values: 50x60 5x60 }
      - { series: sluice_stored_bytes, values: 50x60 95x60 }
      - { series: sluice_failed_disks, values: 0x60 1x60 }
      - { series: sluice_jobs_held_up, values: 0x60 1x60 }
      - { series: 'sluice_transfer_seconds_bucket{le="10"}', values: 0+100x60 6050+50x60 }
      - { series: 'sluice_transfer_seconds_bucket{le="30"}', values: 0+100x121 }
      - { series: 'sluice_transfer_seconds_bucket{le="+Inf"}', values: 0+100x121 }
      - { series: sluice_slots, values: 10x121 }
      - { series: sluice_slot_idle_seconds_sum, values: 0+60x60 4000+400x60 }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 60m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 120m
        exp_samples:
          - { labels: '{alertname="SluiceHasNoLeader"}', value: 1 }
          - { labels: '{alertname="SluiceSchedulerIsDown"}', value: 1 }
          - { labels: '{alertname="SluiceCredentialsExpire"}', value: 1 }
          - { labels: '{alertname="SluiceLeaderKeepsChanging"}', value: 1 }
          - { labels: '{alertname="SluiceDataIsAtRisk"}', value: 1 }
          - { labels: '{alertname="SluiceDataIsUnreadable"}', value: 1 }
          - { labels: '{alertname="SluiceChangesAreNotDelivered"}', value: 1 }
          - { labels: '{alertname="SluiceCopiesDiffer"}', value: 1 }
          - { labels: '{alertname="SluiceDisksAreNearlyFull"}', value: 1 }
          - { labels: '{alertname="SluiceDiskHasFailed"}', value: 1 }
          - { labels: '{alertname="SluiceJobIsHeldUp"}', value: 1 }
          - { labels: '{alertname="SluiceTransfersAreSlow"}', value: 1 }
          - { labels: '{alertname="SluiceSlotsStandIdle"}', value: 1 }
  # After a restart of the whole cluster, a leader is elected and no worker comes.
  - interval: 1m
    input_series:
      - { series: sluice_scheduler_leads, values: 1x5 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="SluiceServesNoAnalyst"}', value: 1 }

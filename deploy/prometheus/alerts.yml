# Alerts for one Sluice cluster, whose schedulers are all scraped as docs/operate/monitor.md says.
groups:
  - name: sluice
    rules:
      - alert: SluiceHasNoLeader
        expr: absent(sluice_scheduler_leads == 1)
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No scheduler leads, so nothing runs. An operator's `sluice nodes` says what to start.
      - alert: SluiceServesNoAnalyst
        expr: sluice_scheduler_leads == 1 unless sluice_slots
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: No worker has joined since the schedulers restarted, so nothing runs. Start the workers.
      - alert: SluiceSchedulerIsDown
        expr: sluice_schedulers{state="down"} > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A scheduler is down. Start or replace it before another one fails.
      - alert: SluiceCredentialsExpire
        expr: sluice_credential_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: A scheduler's credential ends within 30 days, and the workers' may too. Run `sluice credentials renew`.
      - alert: SluiceLeaderKeepsChanging
        expr: max(sluice_term) - min(min_over_time(sluice_term[15m])) > 3
        labels: { severity: warning }
        annotations:
          summary: Elections keep happening. Check the schedulers' disks and network.
      # Adopted data with one copy always counts as at risk. Raise the threshold if you have some.
      - alert: SluiceDataIsAtRisk
        expr: sluice_datasets_at_risk > 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: Lost copies have not been replaced. See `sluice data ls`, and add workers or room.
      - alert: SluiceDataIsUnreadable
        expr: sluice_datasets_unreadable > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: Some data is on no worker that is up. `sluice nodes` names it. Bring the workers or their disks back.
      - alert: SluiceChangesAreNotDelivered
        expr: sluice_nights_undelivered > 0
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: A night has committed, but its changes have not been delivered. `sluice nodes` names the job.
      - alert: SluiceCopiesDiffer
        expr: sluice_differing_files > 0
        labels: { severity: critical }
        annotations:
          summary: Copies of an adopted file differ. `sluice data ls NAME` names the jobs that read them.
      - alert: SluiceDisksAreNearlyFull
        expr: sluice_free_bytes / (sluice_free_bytes + sluice_stored_bytes) < 0.1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: The workers have under a tenth of their room left. Remove data, or add disks.
      - alert: SluiceDiskHasFailed
        expr: sluice_failed_disks > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A worker goes on without one of its disks. `sluice nodes` names the worker, and its log the disk.
      - alert: SluiceJobIsHeldUp
        expr: sluice_jobs_held_up > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A job is waiting, and may fail after 30 minutes. `sluice jobs` says for what.
      # A transfer carries about a second's worth of its port, or else one larger item.
      - alert: SluiceTransfersAreSlow
        expr: histogram_quantile(0.9, rate(sluice_transfer_seconds_bucket[10m])) > 10
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: A tenth of the transfers take over 10 s. Look for a slow link or disk.
      # One reducer's busy port leaves slots idle too, so this is advice and not a fault.
      - alert: SluiceSlotsStandIdle
        expr: rate(sluice_slot_idle_seconds_sum[10m]) / sluice_slots > 0.5
        for: 15m
        labels: { severity: info }
        annotations:
          summary: Half of the slots are idle while bytes wait. `sluice report` says what limits a job.

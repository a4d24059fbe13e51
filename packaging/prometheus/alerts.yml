# Example alerts. Every metadata node reports the whole cluster, so most rules merge the five.
groups:
  - name: roost
    rules:
      - alert: RoostUnavailable
        expr: max(roost_healthy) == 0 or absent(roost_healthy)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: No leader, too few machines, a missing block, or no answer. /health says which.
      - alert: RoostMetadataNodeOut
        expr: max by (node) (roost_meta_caught_up) == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} is silent or behind. Three of the five must be up."
      - alert: RoostMetadataDiskLow
        expr: roost_self_disk_free_bytes < 10e9
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has under 10 GB left for its folder."
      - alert: RoostRepairStuck
        expr: min_over_time(max(roost_blocks_under_replicated)[1h:]) > 0 and deriv(max(roost_blocks_under_replicated)[30m:]) >= 0 unless max_over_time(max(roost_worker_in_maintenance)[30m:]) > 0
        labels: { severity: page }
        annotations:
          summary: Blocks have lacked copies for an hour, and their number is not falling.
      - alert: RoostWorkerSilent
        expr: max by (node) (roost_worker_up + roost_worker_draining + roost_worker_in_maintenance) == 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} is silent."
      - alert: RoostWorkerUnwell
        expr: max by (node, why) (roost_worker_unwell{why!~"silent|lost_disk|slow"}) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} is unwell: {{ $labels.why }}."
      - alert: RoostWorkerSlow
        expr: max by (node) (roost_worker_unwell{why="slow"}) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has a slow disk or slow cores. roost status says which."
      - alert: RoostScrubLate
        expr: max by (node, folder) (roost_disk_scrub_age_seconds) > 7 * 86400
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.folder }} on {{ $labels.node }} has not been verified for a week."
      - alert: RoostDiskLost
        expr: max by (node) (roost_worker_lost_disks) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has lost a disk."
      - alert: RoostWorkerFull
        expr: min by (node) (roost_worker_free_bytes / (roost_worker_free_bytes + roost_worker_used_bytes)) < 0.1
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} has under a tenth of its space free."
      - alert: RoostJobFailed
        expr: time() - max(roost_job_last_end_timestamp_seconds{state="failed"}) < 3600
        labels: { severity: ticket }
        annotations:
          summary: A job failed in the last hour. The page says why.
      - alert: RoostJobLate
        expr: max(roost_job_oldest_age_seconds) > 4 * 3600
        labels: { severity: ticket }
        annotations:
          summary: A job has run for four hours.
      - alert: RoostNightLate
        expr: min by (owner, label) (roost_label_spare_seconds) < 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.label }} is expected to miss its deadline. roost job status says why."
      - alert: RoostNightFailed
        expr: max by (owner, label) (roost_label_failed) == 1 and max by (owner, label) (roost_label_running) == 0
        labels: { severity: page }
        annotations:
          summary: "The last job labelled {{ $labels.label }} failed, and no other is running."
      # A night's labels succeed in the order night-start, import, night, news. A script that dies need say nothing.
      - alert: RoostNightStopped
        expr: >-
          (
            min by (owner) (roost_label_success_age_seconds{label=~"import|night"})
              < max by (owner) (roost_label_success_age_seconds{label=~"night|news"})
            or min by (owner) (roost_label_success_age_seconds{label="night-start"})
              < max by (owner) (roost_label_success_age_seconds{label="news"})
            or min by (owner) (roost_label_success_age_seconds{label="import",owner="night"})
              unless on (owner) roost_label_success_age_seconds{label="night"}
            or min by (owner) (roost_label_success_age_seconds{label="night-start"})
              unless on (owner) roost_label_running{label="news"}
          ) unless on (owner) roost_label_running{label=~"import|night"} > 0
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "The night of {{ $labels.owner }} has not ended, and none of its jobs is running."
      - alert: RoostNightIncomplete
        expr: max by (owner, label) (roost_label_problems) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The last job labelled {{ $labels.label }} left files out. roost job status names them."
      # The hour over a day lets one night take longer than the one before.
      - alert: RoostNightMissed
        expr: min by (owner, label) (roost_label_success_age_seconds) > 25 * 3600
        labels: { severity: page }
        annotations:
          summary: "No job labelled {{ $labels.label }} has succeeded for a day."
      # Remove this rule if the cluster has no nightly scan.
      - alert: RoostNightNeverRan
        expr: absent(roost_label_running{label="night"})
        for: 25h
        labels: { severity: page }
        annotations:
          summary: The cluster has known of no job labelled night for a day.

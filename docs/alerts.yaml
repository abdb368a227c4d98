# Prometheus alerting rules for a job named cireda. Every node reports the feeds, hence max.
groups:
  - name: cireda-availability
    rules:
      - alert: CiredaClusterDown
        expr: absent(cireda_ready{job="cireda"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No node is ready"}
      - alert: CiredaNodeDown
        expr: up{job="cireda"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: CiredaNodeNotReady
        expr: cireda_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is not ready; its status says why"}
      - alert: CiredaNodeUnreachable
        expr: max(cireda_unreachable_nodes) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "A node cannot reach {{ $value }} of its peers"}
      - alert: CiredaPartitionUnserved
        expr: min(cireda_unserved_partitions and cireda_ready == 1) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} partitions have no serving replica; the status names them"}
      - alert: CiredaMemberSuspended
        expr: max(cireda_suspended_members) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} members are suspended and get no advice; the status names them"}
      - alert: CiredaDiskSpaceLow
        expr: cireda_disk_space_low > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} lacks disk space; its status names the directory"}
      - alert: CiredaCertificateExpiring
        expr: cireda_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.file }} of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}"}
  - name: cireda-feeds
    rules:
      - alert: CiredaSourceSilent
        expr: max by (source) (cireda_source_watermark_age_seconds / cireda_source_max_lag_seconds) > 0.75
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Source {{ $labels.source }} has used three quarters of its maxLag"}
      - alert: CiredaSourceBehind
        expr: max by (source) (cireda_source_behind) == 1
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "Recommendations that need source {{ $labels.source }} are stale"}
      - alert: CiredaQuarantineOpen
        expr: max by (source) (cireda_source_quarantined_items) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Source {{ $labels.source }} has {{ $value }} quarantined records"}
      - alert: CiredaRowsRefused
        expr: max by (source) (delta(cireda_source_refused_rows[1d])) > 0
        labels: {severity: critical}
        annotations: {summary: "Full charts refused rows of source {{ $labels.source }}"}
      - alert: CiredaMatchesOpen
        expr: max by (source) (cireda_source_probable_matches) > 0
        for: 4h
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} patients of source {{ $labels.source }} are probably members, and wait for a steward"}
      - alert: CiredaMatcherBehind
        expr: min(cireda_matcher_lag_seconds) > 1800
        labels: {severity: warning}
        annotations: {summary: "Automatic links are {{ $value | humanizeDuration }} behind"}
      - alert: CiredaReviewsOpen
        expr: max(cireda_open_reviews) > 0
        for: 4h
        labels: {severity: warning}
        annotations: {summary: "The review queue has {{ $value }} items and has not been empty for 4 hours"}
      - alert: CiredaClockSkew
        expr: max(cireda_clock_skew_seconds) > 2
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A node's clock is {{ $value }} s off; the status names it"}
      - alert: CiredaVoterRecordFailing
        expr: cireda_voter_record_failing > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot write its voterRecordFile, which can block the replacement of a voter"}
      - alert: CiredaReplicaDiverged
        expr: max(cireda_divergences) > 0
        labels: {severity: critical}
        annotations: {summary: "A replica differed from its peers"}
      - alert: CiredaArchiveBehind
        expr: min(cireda_archive_lag_seconds) > 60
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "A restore from the archive would lose {{ $value }} s of writes"}
      - alert: CiredaNoOutsideCopy
        expr: min(cireda_outside_copy_age_seconds) == +Inf
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "Nothing would survive the loss of the nodes' disks; set archiveUrl, or take a backup to another file system"}
      - alert: CiredaOutsideCopyOld
        expr: min(cireda_outside_copy_age_seconds) > 172800 < +Inf
        labels: {severity: warning}
        annotations: {summary: "The loss of the nodes' disks would lose {{ $value }} s of writes"}
      - alert: CiredaWebhookBehind
        expr: max by (subscription) (cireda_subscription_lag_seconds) > 900
        labels: {severity: warning}
        annotations: {summary: "Subscription {{ $labels.subscription }} is {{ $value }} s behind"}
      - alert: CiredaCriticalUndelivered
        expr: max(cireda_undelivered_critical_age_seconds) > 86400
        labels: {severity: warning}
        annotations: {summary: "A critical recommendation has waited a day, and no device holds it; see the worklist"}

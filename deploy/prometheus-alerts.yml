# Alerting rules for Prometheus. docs/monitoring.md describes the metrics and the scrape jobs.
groups:
  - name: dejima
    rules:
      - alert: DejimaNodeDown
        expr: up{job=~"dejima.*"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: DejimaNotReady
        expr: dejima_ready == 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} is starting or fenced. Run `dejima status`."
      - alert: DejimaDatabaseNotWritable
        expr: dejima_database_writable == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The database of {{ $labels.instance }} takes no writes."
      - alert: DejimaGroupNotWritable
        expr: dejima_group_writable == 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Group {{ $labels.group }} takes no writes at {{ $labels.instance }}."
      - alert: DejimaVoteUndecided
        expr: dejima_oldest_undecided_vote_seconds > 5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "A vote of {{ $labels.instance }} holds its locks. Check the witnesses."
      - alert: DejimaNodeUnreachable
        expr: dejima_node_reachable == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} is unreachable from {{ $labels.instance }}. Run `dejima status --connectivity`."
      - alert: DejimaNodeSlow
        expr: dejima_node_slow == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.node }} answers {{ $labels.instance }} much more slowly than the other nodes."
      - alert: DejimaCommitsPending
        expr: dejima_pending_commits > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A member has not confirmed commits of {{ $labels.instance }}."
      - alert: DejimaMemberSuspended
        expr: dejima_member_suspended == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.member }} is suspended."
      - alert: DejimaOverloaded
        expr: >-
          sum without (status) (rate(dejima_transactions_total{status="overloaded"}[5m]))
          > 0.05 * sum without (status) (rate(dejima_transactions_total[5m]))
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses over 5% of its clients' transactions as overloaded."
      - alert: DejimaStandbyOutOfSync
        expr: dejima_replica_in_sync + dejima_replica_primary == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Replica {{ $labels.replica }} of {{ $labels.instance }} could not take over."
      - alert: DejimaReceiptsLate
        expr: dejima_receipt_lag_seconds > 30
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} lacks a member's signature of committed changes."
      - alert: DejimaWitnessRecovering
        expr: dejima_witness_recovering == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot copy the state of the other witnesses. Restart no other."
      - alert: DejimaMirrorDisconnected
        expr: dejima_mirror_connected == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The peer of {{ $labels.instance }} is not connected, so it takes no writes."
      - alert: DejimaDiskNearlyFull
        expr: dejima_disk_free_bytes < 2^30
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has under 1 GiB free, and exits on a full disk."
      - alert: DejimaCertificateExpiresSoon
        expr: dejima_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A certificate of {{ $labels.instance }}, or its authority, expires within 30 days."

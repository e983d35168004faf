# Alert rules for one depot. docs/operations.md has a runbook under the name of each alert.
groups:
  - name: fedledger
    rules:
      - alert: DaemonDown
        expr: up{job=~"fedledger-.+"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} does not answer"

      # The verdict of "fedledger status". It needs no delay, because signed blocks decide it.
      - alert: NetworkStalled
        expr: fedledger_network_health{state="stalled"}
        labels: {severity: critical}
        annotations:
          summary: "Training has stopped: {{ $labels.cause }}"

      # It also fires during maintenance, so it should page nobody.
      - alert: NetworkDegraded
        expr: fedledger_network_health{state=~"degraded|unknown"}
        labels: {severity: info}
        annotations:
          summary: "The network's health is {{ $labels.state }}: {{ $labels.cause }}"

      - alert: ModelWorse
        expr: fedledger_release_verdict{verdict="clearly_worse"} == 1
        labels: {severity: warning}
        annotations:
          summary: The last candidate scored clearly worse than the released model

      # The result has no verdict label, so a change between refusing verdicts does not restart the day.
      - alert: ReleaseWithheld
        expr: |
          max without (verdict) (fedledger_release_verdict{verdict=~"not_better|too_few_scores|clearly_worse"}) == 1
          and ignoring (verdict) max_over_time((
            fedledger_release_verdict{verdict="not_better"} == 1
              and ignoring (verdict) fedledger_release_held_out_loss_ratio < 0.99
            or fedledger_release_verdict{verdict="too_few_scores"} == 1
          )[1d:5m])
        for: 1d
        labels: {severity: warning}
        annotations:
          summary: Stops have received no release for a day, although training may be ahead

      - alert: ReleaseUnapproved
        expr: fedledger_release_unapproved == 1
        labels: {severity: warning}
        annotations:
          summary: The units' scores would have released the last candidate, but too few evaluators approved it

      - alert: EvaluatorMissing
        expr: fedledger_release_missing_evaluators > 0
        labels: {severity: warning}
        annotations:
          summary: "Evaluators without a verdict on the last candidate: {{ $value }}"

      # An idle network commits an empty block every 5 s.
      - alert: LedgerStalled
        expr: time() - fedledger_mirror_block_timestamp_seconds > 60
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The store's last block is older than a minute

      # A leader may be ahead by max_clock_skew, which is at most a twentieth of the period.
      - alert: ClockWrong
        expr: >
          abs(fedledger_validator_ignored_clock_step_seconds) > 1
          or fedledger_mirror_block_timestamp_seconds - time() > 1 + fedledger_mirror_round_period_seconds / 10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The clock of this server disagrees with the ledger

      - alert: RoundStuck
        expr: >
          fedledger_mirror_block_timestamp_seconds - fedledger_mirror_round_deadline_timestamp_seconds
            > fedledger_mirror_round_period_seconds
          and fedledger_mirror_round > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Blocks commit, but the round has no model one period after its deadline

      - alert: TaskOverdue
        expr: fedledger_task_overdue_rounds > 1
        labels: {severity: warning}
        annotations:
          summary: 'Rounds go on without task {{ or $labels.task "default" }}, which has no model'

      - alert: DepotChangePending
        expr: fedledger_network_depot_change_pending == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A committed addition or removal of a depot has not taken effect

      - alert: RoundVoid
        expr: time() - fedledger_mirror_void_round_timestamp_seconds < 900
        labels: {severity: warning}
        annotations:
          summary: "A round of the last 15 minutes is void: {{ $labels.reason }}"

      # A store also follows two validators of other depots, so its height is the network's.
      - alert: DepotBehind
        expr: >
          scalar(max(fedledger_mirror_height)) - fedledger_validator_height > 100
          or scalar(max(fedledger_validator_height)) - fedledger_mirror_height > 100
          or fedledger_validator_voting == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} is over 100 blocks behind or does not vote"

      - alert: PeersMissing
        expr: fedledger_validator_live_peers < fedledger_validator_peers
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value }} other validators vote; the network stalls when a third of all are missing"

      - alert: UnderReplicated
        expr: >
          fedledger_repair_under_replicated_blobs + fedledger_repair_missing_model_files
            + fedledger_repair_lost_stores > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: This store lacks committed content, or another store is lost

      - alert: ContentLost
        expr: fedledger_repair_lost_files > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: No store has a saved update or a model file

      - alert: DiskFilling
        expr: fedledger_repair_disk_days_left < 7 or fedledger_repair_disk_free_ratio < 0.05
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The disk has less than 7 days or 5% left

      - alert: ResourceSaturated
        expr: fedledger_store_saturation_ratio >= 0.6
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Rounds wait for the {{ $labels.resource }} of this store"

      # It stays active after the automatic rebuild, until the damaged copy is deleted.
      - alert: LedgerDamaged
        expr: fedledger_ledger_damaged_databases > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} found damage in its ledger database"

      - alert: LedgerIncomplete
        expr: fedledger_ledger_missing_blocks > 0 and delta(fedledger_ledger_missing_blocks[10m]) >= 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} lacks older blocks and is not receiving any"

      # These stay active until the daemon restarts, so that no evidence is overlooked.
      - alert: ValidatorMisbehavior
        expr: fedledger_validator_equivocations_total > 0 or fedledger_mirror_conflicting_checkpoints_total > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.job }} logged conflicting validator signatures"

      - alert: StoreMisbehavior
        expr: >
          fedledger_publication_misbehavior_total > 0
          or sum without (outcome) (fedledger_store_replica_transfers_total{outcome="invalid"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "Depot {{ $labels.depot }} sent an invalid attestation or download"

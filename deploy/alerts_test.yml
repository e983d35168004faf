# promtool test rules deploy/alerts_test.yml
# time() starts at 0.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a restart is tolerated and an outage is not
    interval: 1m
    input_series:
      - {series: 'up{job="fedledger-store"}', values: 1 0 1 0+0x5}
      - {series: 'up{job="other"}', values: 0+0x9}
    alert_rule_test:
      - {alertname: DaemonDown, eval_time: 4m, exp_alerts: []}
      - alertname: DaemonDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, job: fedledger-store}
            exp_annotations: {summary: "fedledger-store does not answer"}

  - name: blocks stop at minute 5
    interval: 1m
    input_series:
      - {series: 'fedledger_mirror_block_timestamp_seconds', values: 0+60x5 300+0x9}
    alert_rule_test:
      - {alertname: LedgerStalled, eval_time: 7m, exp_alerts: []}
      - alertname: LedgerStalled
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The store's last block is older than a minute"}

  - name: a clock steps back by a day, and the ledger is a day ahead of another
    interval: 1m
    input_series:
      - {series: 'fedledger_validator_ignored_clock_step_seconds{job="fedledger-validator"}', values: 0 -86400 0 -86400+0x9}
      - {series: 'fedledger_mirror_block_timestamp_seconds{job="fedledger-store"}', values: 2+60x2 86400+0x9}
      - {series: 'fedledger_mirror_round_period_seconds{job="fedledger-store"}', values: 300+0x12}
    alert_rule_test:
      - {alertname: ClockWrong, eval_time: 4m, exp_alerts: []}
      - alertname: ClockWrong
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical, job: fedledger-validator}
            exp_annotations: {summary: "The clock of this server disagrees with the ledger"}
          - exp_labels: {severity: critical, job: fedledger-store}
            exp_annotations: {summary: "The clock of this server disagrees with the ledger"}

  - name: blocks continue past the deadline
    interval: 1m
    input_series:
      - {series: 'fedledger_mirror_block_timestamp_seconds', values: 0+60x20}
      - {series: 'fedledger_mirror_round_deadline_timestamp_seconds', values: 300+0x20}
      - {series: 'fedledger_mirror_round_period_seconds', values: 300+0x20}
      - {series: 'fedledger_mirror_round', values: 1+0x20}
    alert_rule_test:
      - {alertname: RoundStuck, eval_time: 10m, exp_alerts: []}
      - alertname: RoundStuck
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Blocks commit, but the round has no model one period after its deadline"}

  - name: a round is void at minute 20
    interval: 1m
    input_series:
      - {series: 'fedledger_mirror_void_round_timestamp_seconds{reason="skipped"}', values: 0+0x19 1200+0x30}
    alert_rule_test:
      - {alertname: RoundVoid, eval_time: 19m, exp_alerts: []}
      - alertname: RoundVoid
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning, reason: skipped}
            exp_annotations: {summary: "A round of the last 15 minutes is void: skipped"}
      - {alertname: RoundVoid, eval_time: 36m, exp_alerts: []}

  - name: a task is overdue for one round, and later for two
    interval: 1m
    input_series:
      - {series: 'fedledger_task_overdue_rounds{task="delays"}', values: 0 1 0 1 2}
    alert_rule_test:
      - {alertname: TaskOverdue, eval_time: 3m, exp_alerts: []}
      - alertname: TaskOverdue
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: warning, task: delays}
            exp_annotations: {summary: "Rounds go on without task delays, which has no model"}

  - name: one change of depots takes effect, and the next stays pending
    interval: 1m
    input_series:
      - {series: fedledger_network_depot_change_pending, values: 1+0x50 0 1+0x80}
    alert_rule_test:
      - {alertname: DepotChangePending, eval_time: 100m, exp_alerts: []}
      - alertname: DepotChangePending
        eval_time: 130m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: A committed addition or removal of a depot has not taken effect}

  - name: the validator falls behind, then the store, then the validator abstains
    interval: 1m
    input_series:
      - {series: 'fedledger_validator_height{job="fedledger-validator"}', values: 0+0x9 400+0x19}
      - {series: 'fedledger_mirror_height{job="fedledger-store"}', values: 200+0x19 400+0x9}
      - {series: 'fedledger_validator_voting{job="fedledger-validator"}', values: 1+0x21 0+0x7}
    alert_rule_test:
      - alertname: DepotBehind
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, job: fedledger-validator}
            exp_annotations: {summary: "fedledger-validator is over 100 blocks behind or does not vote"}
      - alertname: DepotBehind
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, job: fedledger-store}
            exp_annotations: {summary: "fedledger-store is over 100 blocks behind or does not vote"}
      - {alertname: DepotBehind, eval_time: 21m, exp_alerts: []}
      - alertname: DepotBehind
        eval_time: 28m
        exp_alerts:
          - exp_labels: {severity: warning, job: fedledger-validator}
            exp_annotations: {summary: "fedledger-validator is over 100 blocks behind or does not vote"}

  - name: a peer stays down
    interval: 1m
    input_series:
      - {series: 'fedledger_validator_live_peers', values: 6+0x9 5+0x20}
      - {series: 'fedledger_validator_peers', values: 6+0x30}
      - {series: 'fedledger_validator_live_peers{instance="four"}', values: 3+0x30}
      - {series: 'fedledger_validator_peers{instance="four"}', values: 3+0x30}
    alert_rule_test:
      - {alertname: PeersMissing, eval_time: 20m, exp_alerts: []}
      - alertname: PeersMissing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Only 5 other validators vote; the network stalls when a third of all are missing"}

  - name: a repair does not finish
    interval: 1m
    input_series:
      - {series: 'fedledger_repair_under_replicated_blobs', values: 9+0x9 0+0x9 3+0x40}
      - {series: 'fedledger_repair_missing_model_files', values: 0+0x60}
      - {series: 'fedledger_repair_lost_stores', values: 0+0x60}
    alert_rule_test:
      - {alertname: UnderReplicated, eval_time: 45m, exp_alerts: []}
      - alertname: UnderReplicated
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "This store lacks committed content, or another store is lost"}

  - name: no store has a blob
    interval: 1m
    input_series:
      - {series: 'fedledger_repair_lost_files', values: 0+0x9 2+0x20}
    alert_rule_test:
      - {alertname: ContentLost, eval_time: 14m, exp_alerts: []}
      - alertname: ContentLost
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: No store has a saved update or a model file}

  - name: the disk fills by updates, then by other files
    interval: 1m
    input_series:
      - {series: 'fedledger_repair_disk_days_left', values: 6+0x19 90+0x40}
      - {series: 'fedledger_repair_disk_free_ratio', values: 0.5+0x39 0.04+0x20}
    alert_rule_test:
      - alertname: DiskFilling
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The disk has less than 7 days or 5% left"}
      - {alertname: DiskFilling, eval_time: 39m, exp_alerts: []}
      - alertname: DiskFilling
        eval_time: 59m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The disk has less than 7 days or 5% left"}

  - name: evidence appears at minute 5
    interval: 1m
    input_series:
      - {series: 'fedledger_validator_equivocations_total{job="fedledger-validator"}', values: 0+0x4 1+0x5}
      - {series: 'fedledger_mirror_conflicting_checkpoints_total{job="fedledger-store"}', values: 0+0x4 1+0x5}
      - {series: 'fedledger_publication_misbehavior_total{depot="3"}', values: 0+0x4 1+0x5}
      - {series: 'fedledger_store_replica_transfers_total{depot="4",outcome="invalid"}', values: _x5 1+0x5}
      - {series: 'fedledger_store_replica_transfers_total{depot="5",outcome="attested"}', values: 0+9x10}
    alert_rule_test:
      - {alertname: ValidatorMisbehavior, eval_time: 4m, exp_alerts: []}
      - {alertname: StoreMisbehavior, eval_time: 4m, exp_alerts: []}
      - alertname: ValidatorMisbehavior
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical, job: fedledger-validator}
            exp_annotations: {summary: "fedledger-validator logged conflicting validator signatures"}
          - exp_labels: {severity: critical, job: fedledger-store}
            exp_annotations: {summary: "fedledger-store logged conflicting validator signatures"}
      - alertname: StoreMisbehavior
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, depot: "3"}
            exp_annotations: {summary: "Depot 3 sent an invalid attestation or download"}
          - exp_labels: {severity: warning, depot: "4"}
            exp_annotations: {summary: "Depot 4 sent an invalid attestation or download"}

  - name: a database is damaged at minute 2, and its rebuild stops at minute 32
    interval: 1m
    input_series:
      - {series: 'fedledger_ledger_damaged_databases{job="fedledger-store"}', values: 0 0 1+0x70}
      - {series: 'fedledger_ledger_missing_blocks{job="fedledger-store"}', values: 0 0 900-10x30 600+0x40}
    alert_rule_test:
      - {alertname: LedgerDamaged, eval_time: 1m, exp_alerts: []}
      - alertname: LedgerDamaged
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, job: fedledger-store}
            exp_annotations: {summary: "fedledger-store found damage in its ledger database"}
      - {alertname: LedgerIncomplete, eval_time: 35m, exp_alerts: []}
      - alertname: LedgerIncomplete
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning, job: fedledger-store}
            exp_annotations: {summary: "fedledger-store lacks older blocks and is not receiving any"}

  - name: one depot fails, then three, and then all return
    interval: 1m
    input_series:
      - {series: 'fedledger_network_health{state="healthy",cause="none"}', values: 1 stale _ 1}
      - {series: 'fedledger_network_health{state="degraded",cause="depot_faults"}', values: _ 1 stale}
      - {series: 'fedledger_network_health{state="stalled",cause="too_few_validators"}', values: _ _ 1 stale}
    alert_rule_test:
      - {alertname: NetworkDegraded, eval_time: 0m, exp_alerts: []}
      - alertname: NetworkDegraded
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: info, state: degraded, cause: depot_faults}
            exp_annotations: {summary: "The network's health is degraded: depot_faults"}
      - {alertname: NetworkStalled, eval_time: 1m, exp_alerts: []}
      - alertname: NetworkStalled
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, state: stalled, cause: too_few_validators}
            exp_annotations: {summary: "Training has stopped: too_few_validators"}
      - {alertname: NetworkStalled, eval_time: 3m, exp_alerts: []}

  - name: only a converged model may stay without a release
    interval: 5m
    input_series:
      - {series: 'fedledger_release_verdict{instance="ahead",verdict="not_better"}', values: 1x300}
      - {series: 'fedledger_release_held_out_loss_ratio{instance="ahead"}', values: 0.98x300}
      - {series: 'fedledger_release_verdict{instance="converged",verdict="not_better"}', values: 1x300}
      - {series: 'fedledger_release_held_out_loss_ratio{instance="converged"}', values: 1x300}
      - {series: 'fedledger_release_verdict{instance="unscored",verdict="too_few_scores"}', values: 1x300}
    alert_rule_test:
      - {alertname: ReleaseWithheld, eval_time: 23h, exp_alerts: []}
      - alertname: ReleaseWithheld
        eval_time: 24h
        exp_alerts:
          - exp_labels: {severity: warning, instance: ahead}
            exp_annotations: {summary: "Stops have received no release for a day, although training may be ahead"}
          - exp_labels: {severity: warning, instance: unscored}
            exp_annotations: {summary: "Stops have received no release for a day, although training may be ahead"}

  - name: one evaluator is missing, and later the others reject
    interval: 1m
    input_series:
      - {series: 'fedledger_release_missing_evaluators', values: 0 1 1}
      - {series: 'fedledger_release_unapproved', values: 0 0 1}
    alert_rule_test:
      - {alertname: EvaluatorMissing, eval_time: 0m, exp_alerts: []}
      - {alertname: ReleaseUnapproved, eval_time: 1m, exp_alerts: []}
      - alertname: EvaluatorMissing
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Evaluators without a verdict on the last candidate: 1"}
      - alertname: ReleaseUnapproved
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The units' scores would have released the last candidate, but too few evaluators approved it"}

  - name: only a release restarts the day of a withheld release
    interval: 5m
    input_series:
      - {series: 'fedledger_release_verdict{instance="alternating",verdict="too_few_scores"}', values: 1x71 0x143 1x83}
      - {series: 'fedledger_release_verdict{instance="alternating",verdict="not_better"}', values: 0x71 1x71 0x155}
      - {series: 'fedledger_release_verdict{instance="alternating",verdict="clearly_worse"}', values: 0x143 1x71 0x83}
      - {series: 'fedledger_release_held_out_loss_ratio{instance="alternating"}', values: 1x300}
      - {series: 'fedledger_release_verdict{instance="released",verdict="too_few_scores"}', values: 1x71 0x71 1x155}
      - {series: 'fedledger_release_verdict{instance="released",verdict="no_worse"}', values: 0x71 1x71 0x155}
    alert_rule_test:
      - alertname: ReleaseWithheld
        eval_time: 24h
        exp_alerts:
          - exp_labels: {severity: warning, instance: alternating}
            exp_annotations: {summary: "Stops have received no release for a day, although training may be ahead"}

  - name: the disk limits the rounds, and the link does not
    interval: 1m
    input_series:
      - {series: 'fedledger_store_saturation_ratio{resource="disk"}', values: 0.9x10}
      - {series: 'fedledger_store_saturation_ratio{resource="link"}', values: 0.5x10}
    alert_rule_test:
      - {alertname: ResourceSaturated, eval_time: 9m, exp_alerts: []}
      - alertname: ResourceSaturated
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, resource: disk}
            exp_annotations: {summary: Rounds wait for the disk of this store}

  - name: the second candidate is poisoned
    interval: 1m
    input_series:
      - {series: 'fedledger_release_verdict{verdict="no_worse"}', values: 1 0}
      - {series: 'fedledger_release_verdict{verdict="clearly_worse"}', values: 0 1}
    alert_rule_test:
      - {alertname: ModelWorse, eval_time: 0m, exp_alerts: []}
      - alertname: ModelWorse
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, verdict: clearly_worse}
            exp_annotations: {summary: The last candidate scored clearly worse than the released model}

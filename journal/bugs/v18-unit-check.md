# V18: unit check passed a unit that could not work, and failed one that did

**Found by** a model tester of the unit.

**Symptom.** It passed with two reachable depots. It failed, as did `unit explain`, after all stores had moved.

**Cause.** Both commands started a client without state, for which one head sufficed and which knew only the genesis addresses.

**Fix.** They start from the daemon's checkpoint, and never write to its directory. The check needs as many depots or mirrors as a restarted daemon.

**Tests.** `TestUnitCheckNeedsTheSourcesThatTheDaemonNeeds`, `TestUnitCommandsUseTheAddressesThatTheDaemonKnows`.

**Cost.** They download the summaries since that checkpoint.

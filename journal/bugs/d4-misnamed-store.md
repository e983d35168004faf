# D4: the handover to a misnamed store was complete

**Found by** model testers of storage and of the operator's tools. With `store1` in `store.toml` and `store-1` in the proposal, `status` told the operator that the old disk was no longer needed. The new store had none of its blobs.

**Cause.** A store whose name the roster lacks is responsible for no blob, so all its checks passed. No reader compared the names.

**Fix.** Such a store reports no complete handover. It must stay ready before its proposal and after its removal, so it asks the addresses of its depot for their status, and is unready if it finds its own instance under another name. `status`, the explorer and the metric compare the reported name with the one listed for the address, and show `wrong_name`. That also covers stores of 0.3.0, and a copy of `store.toml` whose name was not changed.

**Tests.** `TestStoreWithTheNameOfItsSiblingIsNotReady`, `TestMisnamedStoreCompletesNoHandover`, `TestStoreWithAnotherNameThanItsListedOneCompletesNoHandover`.

**Cost.** A store requests the status of its depot's other stores every second.

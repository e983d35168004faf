# R13: key rotation renames a store

**Found by** a model reviewer, by reading. The descriptor of `depot init` lists `store-0`, so rotating the keys of a store with another name leaves it misnamed without a typing error.

**Fix.** That is the state of [the misnamed store](d4-misnamed-store.md), which is now unready, `wrong_name`, and never completes a handover. The procedure in docs/governance.md says to set the name.

**Test.** `TestMisnamedStoreCompletesNoHandover`. No cost.

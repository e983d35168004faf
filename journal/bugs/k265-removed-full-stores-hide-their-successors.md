# K265: units never found the stores that replaced seven full ones

**Found by** a model tester of the operator's tools, as a lead. Its units saved nothing for 30 rounds beside seven working stores. A test in virtual time reproduced it.

**Cause.** Below 32 MiB a store verifies blocks but neither stores nor serves them. If the ballast is missing or too small for the pending blocks, and a handover frees nothing, it never serves the block that names its successor.
Clients knew no other address.

**Fix.** A store in that state whose key, name and address the roster no longer lists forwards the requests for heads, their proofs, summaries and objects to a store of its depot. Clients verify these as always, adopt the roster and leave.
That also works for units of 0.3.0, which a hint in the status would not have reached. The first version compared only the name, and its model tester stranded the units with a successor of the same name.

**Test.** `TestClientsFindTheSuccessorsOfStoresWithoutSpaceForTheLedger` fails without the fix.

**Cost.** In that state only, at most 64 requests to the successor at a time, each for up to 2 s and 1 MiB. The response is tracked. A request that exceeds these limits gets the stored answer.
A full store that is still listed does not forward, because it would have to hold the long polls of the fleet. The runbook already says to remove it.

# K420: nobody found the replacement of a depot beside seven full stores

**Found by** a model tester of [K265](k265-removed-full-stores-hide-their-successors.md), whose script failed in its setup. With seven stores below 32 MiB, `replace-depot` committed, but
`submit --wait` never returned, the next replacement got a used sequence number, and units never learned the new address.

**Causes.**

1. Validators end the feed of a key before the block that retires it. The replaced store therefore polled the listed stores, of which none served that block, and never knew that it was replaced.
2. It forwarded only to a live successor, and all stores refuse the probes of a retired key.
3. A store without space chose its validators from the stored roster, so each replacement took one away from it.
4. The script submitted through the successor. That accepted the proposal, although validators take no entry from a key outside the roster.

**Fix.** The mirror also polls the stores of a pending replacement, and takes all addresses from the latest verified roster. A replaced store forwards without regard to probes. A store outside the roster refuses proposals, with that reason.

Its model tester then restarted the replaced stores, which had the replacement only in memory, and stranded the units again. Such a store now saves the addresses of its successors in the small file `successors-1`, and polls them after a restart. A second model tester found that a store that had moved under its key needs the same
(`TestRestartedStoreWithoutSpaceForTheLedgerStillForwardsAfterAMove`).
On a disk without a free byte, the file takes its space from the ballast (`TestRestartedStoreWithoutAFreeByteStillForwardsAfterAMove`, which fails without that).
Forwarding still fails for a store that was down from the commit until the replacement, to which no daemon then sends a block (`TestStoreThatWasDownDuringItsMoveForwardsWithoutSpaceForTheLedger`, expected to fail). `mirror_urls` has the same effect.

**Test.** `TestClientsFindTheReplacementOfADepotWithoutSpaceForTheLedger` fails without each of the fixes 1, 2 and 4, and without that file. On real daemons, seven replacements in turn then succeeded, and paused units saved updates again.

**Not changed.** A replacement takes effect when the round ends. If all disks fill at once during a round with enough updates, no depot can store its model, and the round needs another remedy first. The runbook says so.

**Cost.** While its successor is down, a replaced store without space answers a request for a head up to 2 s later.

# Adding and removing depots

The number of depots was that of the genesis. `replace-depot` could change who runs a slot, but not the quorum.

## When a change takes effect

A replacement starts at the next opening, and counts as a fault until it runs. That does not work for an addition. From
4 to 5 depots the quorum rises from 3 to 4 and f stays 1, so one hostile depot and a newcomer that is not voting stop the
chain. If the newcomer also lacks its signing record, the stall is permanent, because a recovery needs a commit.

| Option | Assessment |
| --- | --- |
| Activate at the next opening, and let `proposal submit` check the newcomer | Validators refuse a key outside the roster, so the newcomer cannot have caught up. The check would also be stale by the opening. |
| A second proposal by which operators promote a non-voting member | Two rounds of signatures, and people judge what a validator knows exactly. |
| Only the newcomer confirms | Enough for an addition. But from 7 to 6 the quorum stays 5, so a removal can stall the chain too. |
| **A quorum of the resulting committee supports the change, including the newcomer** | One rule for both, and the mechanism of upgrades. It adds up to n entries per change to `proposal list`. |

A validator gives its support once it would vote, and a store of its depot follows its feed. The store connects there only
after it has seen the proposal, so that also shows a current ledger. The newcomer runs the restart rule as an observer: its
proof concerns the heights at which the key can have voted, and does not need membership.

A change also waits for an opening without an overdue task. Such a task keeps its config, and `default` holds the
`write_quorum` of all others, so 5 could have stayed in force at 4 depots. Its holder sets also name the old committee.

The ledger, and not only the command, requires `--lower-fault-tolerance`. The committee can change between the
signatures and the commit. For the same reason a removal names its depot, and not a slot.

## Content

| Option for the blobs of a leaving depot | Assessment |
| --- | --- |
| Every remaining depot fetches them, so any 2f + 1 reports release it | Up to n / (2f + 1) times the disk, permanently. |
| Signed attestations per blob on the ledger | As many entries as the retained history has. |
| **Rendezvous order fills each blob up to 2f + 1 holders, and every depot reports its whole share** | No ledger data but the round of the last change. |

Reports of n - f depots would prove only f + 1 holders, of which f can be liars. So a release needs the report of every
depot, except those whose share all reporters have taken over after `repair_delay`. The price is that a hostile depot
that answers probes and never reports blocks the release until operators replace or remove it.

A new depot in a reused slot inherits its attestations, so the function needs no history of slots. Stores keep surplus
copies until they expire, which makes any order of changes safe to interrupt.

## Returning units

A unit needs the heads of f + 1 depots that it knows, because retired keys may have leaked. After enough removals it has
too few. It cannot tell that from an outage in which only hostile depots answer: they serve the same kind of proof.

| Option | Assessment |
| --- | --- |
| Trust the newest verified roster after 12 periods with too few heads | Built, and withdrawn. In `TestReturningUnitRefusesRosterOfRetiredKeysDuringALongOutage` the unit then stored a chain of five leaked keys. No delay is safe, because an outage can outlast it. |
| Replay the proposals since the unit's roster, with consecutive sequence numbers and the operators' signatures | Not built. It needs no validator key, but trusts retired operator keys, and a signed proposal need not have been committed. |
| **Refuse, and name `mirror_urls`** | The promise for leaked keys is unchanged. A unit that has never synced follows the newest roster, as before. |

The manual first advised to point a leaving depot's DNS name at any remaining store. A unit counts names, so one hostile
depot would then have supplied several of its f + 1 heads.

## Bugs found on the way

| Bug | Found by |
| --- | --- |
| A decoded vacant slot has an empty slice of stores, and the zero value a nil one. Trimming by `reflect.Value.IsZero` would have given a restored validator another roster hash. | Reading |
| Code that takes the first store of a holder panicked for a removed one. Publication and replication can outlast their round. | The first run of the scenario, for repair; reading for the others |
| A full store forwarded to a random store of its own slot, which is empty after a removal. | Reading |
| A client refused `preferred_depots` outside the genesis. | Reading |
| A replaced store made `status --wait` await a change of 30 days ago, which the other depots no longer reported. | Reading, then a test |
| A tenure that started at an opening which changed f got the `window_resets` of the old committee, so the Python auditor refused the chain. The earlier comparison drew no task proposal beside a change of depots. | A model tester's mixed histories, in 2 of 10 seeds; none of 70 after the fix |
| A validator sent its support before its recovered signing record was durable. After a power loss, it would have recovered again in a committee that needs its vote. | Reading, then a test |

## Tests

In `TestDepotChanges`, each committee has up to its own f faulty depots. Its first version passed with both seeded bugs
below, because the end of the faults gave a joining validator its lost disk back, and every one of them started.

| Rule | Seeds | Failed |
| --- | --- | --- |
| As built: 962 changes, 165 of them of f, and 1,470 lost disks | 500 | 0 |
| A change needs no support | 200 | 16, without progress |
| A validator supports before it has passed the restart rule | 200 | 4, without progress |

`scenarios/faults/depot-changes.toml` goes from 4 to 7, 10, 7 and 4 depots in 18 rounds of virtual time, with 1, 2 and 3
hostile depots and one wiped. No round was void, and every update was saved. The 760 blobs were then read with each of the
four depots stopped, beside the hostile one. It takes 2 minutes on four busy cores, so CI runs one short generated scenario
instead. Eight seeds of `TestRandomDepotChanges`, with crashes at the openings and reused slots, had no violation.

On a devnet with a period of 5 s and 13 rounds of history, `status --wait` ended 6.4 s after the new store had started,
and 3.1 s after the commit of a removal, most of it the wait for the opening. A handover at full size is unmeasured.
The exhaustive models keep a fixed committee.

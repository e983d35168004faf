# Size of the product code

Go source outside tests, `internal/bench`, `internal/testing` and `cmd/fedledger-bench` had 69,869 lines, against a limit of 62,000. We expected duplicates and test-only code to explain much of that. They did not: this pass removed 95 lines, and the limit is missed. The growth belongs to features.

## Search

We read the commands, `learning`, the unit, the store's queries, repair and publication, the ledger's rules, `archive` and `protocol`. The data path, validator, mirror and ledger database were searched only with tools.

| Method | Result |
| --- | --- |
| `deadcode` with `cmd/fedledger` and the example unit as roots | Three methods of `devnet` that only `fedledger-bench` and tests call. They read private fields, so they stay. |
| Reads and writes of every function, constant and field in product code | `Sum.Hash` and `UnitStatus.Unit` were unused. The other unset fields are public options or injection points. |
| Repeated runs of five lines | The 100 longest of 261 pairs are mostly imports, constants and struct fields. |

## Removed

| Change | Lines |
| --- | --- |
| Extensible CBOR types derive their field counts, commands share the choice of JSON or text, explorer queries form one table, and unused members are gone | 95 |
| 25 small files joined their neighbors. Reverted: it removed only package clauses and imports, and mixed subjects. | 147 |

## Kept

| Candidate | Reason |
| --- | --- |
| Adding four 1-bit blobs in one pass | It shortens audits; see [continuous-archives.md](continuous-archives.md) |
| Packing four elements of a sum per word | About 2 ms per sum; see [aggregation.md](aggregation.md) |
| Unordered writes of `NormWriter` | Only tests reached them, but the receiver of replicas was about to use them again |
| Protocol version 1 in the unit | `model_refresh_hours` and `skip_model_after_training` are documented keys |
| A wrapper that opens the client of each command | Commands check their flags first, so it would save nothing |

## Lines by area

| Area | 591f6ec | fa0eb23a | Change | Main causes |
| --- | --- | --- | --- | --- |
| Data path: `client`, `flow`, `hedge`, `transport`, `vfs`, and the store without the next row | 19,106 | 21,893 | +2,787 | Packs, batched replication, admission, parked connections, check-ins, dithered copies |
| `query`, `explorer`, `repair`, `publication`, `unitreports` | 5,380 | 5,605 | +225 | Explorer corrections, fleet readiness |
| `trainer/sensor` | 2,583 | 3,463 | +880 | Noise shared by the units of a device, files with several stops, stated zones, time ranges, zone rules |
| Other trainer packages | 1,691 | 2,996 | +1,305 | `simulate`, and trainer commands that stay running |
| Other `learning` packages | 3,095 | 3,475 | +380 | Dithered copies, slices, batched sums |
| `audit`, `archive` | 2,555 | 3,831 | +1,276 | Continuous archives |
| `cli`, `flagcheck` | 5,321 | 6,039 | +718 | `simulate` (510), models in `unit check` (90) |
| `devnet`, `fleet` | 3,139 | 1,832 | -1,307 | `fleet` moved to `internal/bench` |
| `unit` | 1,745 | 2,062 | +317 | Trial of a new architecture, exact frozen tensors, preemption |
| `protocol`, `ledger`, `validator` | 14,075 | 14,905 | +830 | Protocol version 3, ledger file checks, stall detection |
| Others | 3,284 | 3,527 | +243 | Diagnosis of saturation, `patchsizes` |
| Total | 61,974 | 69,628 | +7,654 | |

Dropping `simulate` (about 1,600 lines), continuous archives (1,000) and the new sensor handling (900) would close less than half of the gap.

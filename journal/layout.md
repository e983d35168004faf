# Packages and names

`cli` had 9,300 lines in one package, `transport` mixed its client and server, `platform` held rules of the product, and four words had several meanings. The changes were mechanical: a program on `go/types` moved declarations, exported the names that crossed a package boundary, and qualified their uses.

| Change | Product lines | Without package clauses and imports | More lines over 120 columns |
| --- | --- | --- | --- |
| `cli` by command group | +185 | +9 | 62 |
| `transport` into `httpclient` and `httpserver` | +119 | -5 | 3 |
| `internal/network` | 0 | 0 | 0 |
| `store/mirror` to `localledger` | +2 | +2 | 9 |
| Other names | +1 | +1 | 3 |
| `governed` | +54 | +3 | -1 |

After the split of `cli`, the help of all 75 commands equalled that of 6f156362 byte for byte.

## Commands

Eight groups have a package each, of 220 to 2,450 lines at the split. One shared package would have had 1,560 lines, so there are three: `cmdutil` for output, files and the reader's flags, `netconfig` for the flags of parameters and models, and `storestatus`. Some groups import another, without a cycle: `unit init` uses the flags of `sensorcmd`, for example.

`governed` holds what decides whether a proposal is safe, and the wait for its commit. It is not in `internal/ledger`, because it needs a light client and the unsigned statuses of stores, and no validator applies its checks. The checks of disk space and the default delay stay in `proposalcmd`, because they print as they go. The tests stay there too: most create their proposal with the command.

A test of a group needs both its unexported names and the root command, which imports the group. The external test package of each group therefore passes `cli.Run` to `clitest.RunTests`. Keeping all tests in `cli` would have exported every tested name.

## Network

`httpapi`, `flow` and `diagnosis` alone could not leave `platform`, because `transport`, `admission` and `hedge` import the first two. All six moved. `platform/archive` still imports `network`, since an archive stores responses by their paths.

`transport` keeps what both sides need: the `Stack`, targets, pinned TLS, the batching of writes and the wire constants. The public `client` no longer links the server or its admission scheduler. Tests of both sides are in `httpserver`, because two of them need a hook of the server.

## Names

| Word | Kept for | Renamed |
| --- | --- | --- |
| `mirror` | A source that a user names, as in `mirror_urls` | A store's ledger is `localledger.Ledger`. `replica`, `copy` and `follower` already have meanings. |
| `snapshot` | `chain.Snapshot`, which has the most uses | `ledgerdb.SyncPoint`, `sensorfile.Content` |
| `candidate` | A model that units score | `signedHead` in `client`, `parsedValue` in `sensorfile`, `idleSource` in `hedge`, `HasPendingBlock` in `consensus` |
| `release` | The model that stops serve | A validator *completes* a step, a store *deletes* its ballast, a server *untracks* a buffer, and the program is *software*. |

The metrics `fedledger_mirror_*`, `protocol.Software.Release` and the "snapshot" of the logs and the manual are public, and stay. So do `release` as the counterpart of `acquire`, and "release 0.4.0" in prose.

## What went wrong

- `TestMain` stayed in `cli`, so the moved tests wrote noise logs to the machine's directory, and one failed from its second run. No compiler reports that. Each group now calls `RunTests`.
- Exporting a field adds it to JSON. Three fields of outputs needed `json:"-"`: `IsBehind`, `AddedTask` and `Units`.
- The qualifiers changed so many lines that git sees 20 files of `cli` as deleted and new. With `-M30%`, it follows all but four.

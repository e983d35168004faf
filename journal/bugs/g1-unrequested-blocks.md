# G1: one validator stalls the ledger with unrequested blocks

**Found by** a model tester of the ledger. A peer sent one message a second with 79 blocks of height 0 and 32,768
empty entries each. No round finished.

**Cause.** The engine decoded every block before it looked at its height, on the goroutine that also votes: 1.3 s per
message. Nothing limited the input of a peer.

**Fix.** The connection skips old blocks by their height alone, decodes the others, and checks the entries against
their header. Each peer, and the stores of each depot, have a token bucket for input. The table is the check of every
message; all of them need a peer's key, are limited by that bucket and by the input quota of 5 MiB, and are
refused above 4 KiB before decoding unless they hold blocks or entries.

| Message | Checked before costly work | Work of the engine | Retained |
| --- | --- | --- | --- |
| Proposal | Connection: entry count and root, membership, height, entry signatures. Engine: leader, view window | One block per view of that leader | Two future proposals per peer |
| Block | Connection: entry count and root. Engine: hash of a certificate | Once per certified block | The block |
| Blocks | Connection: height, entry count and root. Engine: certificate | Once per committed block | None |
| Entries | Connection: membership, sample, signatures | Insertion into the pool | One update per unit, eight proposals per depot |
| Vote, certificate | Height, view window, already known | One verification each; a forgery mutes that kind of the peer for a heartbeat interval | 16 views, 64 future messages |
| Checkpoint | Size window, known signers | The same | 64 sizes, eight future ones per peer |
| Restart response | Nonce; at most two per heartbeat interval | A verification per vote | One per peer |
| Block request, sync request | Byte budgets per peer | Reads | One response of each kind in the send queue |
| Checkpoint request, restart request | Byte budget per peer | One signature | 1 MiB of small messages per peer |
| Heartbeat | - | None | One per peer |
| Fragment | Offsets | None | One message, grown as bytes arrive |
| `POST /v1/entries` | Store or validator key, bucket per depot, sample, signatures | As Entries | Eight batches per depot |
| `GET /v1/readiness`, `GET /v1/endpoints` | Store or validator key | None | None |
| `GET /v1/feed` | Store or validator key, budget per depot | None | 64 feeds per depot |

Costs are charged for bytes received, and after the work, so a source overdraws by at most one message. A limit in CPU
time was rejected: on a busy machine it would slow honest peers.

**Tests.** `TestOldBlocksAreSkippedUndecoded` (0.3.0 allocates 220 MB), `TestOversizedControlMessageIsRefusedUndecoded`,
`TestEntriesThatDifferFromTheirHeaderNeverReachTheEngine` and `TestInputOfAPeerIsLimited` fail on 0.3.0.
`TestEveryKindOfMessageHasBoundedCost` fails when a message is added without a case, and
`FuzzDecodeMessageAllocatesInProportion` bounds the decoder. The tester's script passes.

**Cost.** A validator syncs at up to 4 MiB/s per peer, twice what a peer serves by default. Connections hash the entries of each block once more.

# Independent auditor

**Problem.** `fedledger audit` shares its rules with the validators, so it cannot reveal a rule
that the code and the specification state differently, and an outside auditor must trust our binary.

**Choice.** `python/fedledger_audit` was written from `docs/protocol.md`, `docs/model-formats.md`
and the RFCs, without opening Go source. Test data came from running the binaries. The first run
verified a whole ledger of 18 rounds bit for bit, and the first complete recording verified all
11 kinds of proposal and a BatchNorm model. No rule of the chain or the arithmetic was wrong in
the documents. The gaps were in archives and partial audits.

## Gaps, all fixed in the documents

| Gap | How it showed |
| --- | --- |
| An archive need not hold summaries under `/v1/objects`, although the text suggested following `previous` through them | The audit of a one-round archive failed on a missing file |
| Which summary pages, objects and content a partial archive holds | Found by listing exported archives |
| The starting point of a skipped summary, and of the round after one | The same |
| A ledger-only archive is not marked as one | Both auditors exit with 3 on it |
| "An archive of the whole ledger" cannot be recognized from its index | Only Python failed on a changed block of the unfinished round. An archive audit ends with the last listed round. |
| How a partial audit excludes a foreign leaf in the log | The text had only the root over all blocks |
| Whether a JSON field may be absent | Go accepts a genesis without a zero-valued field, or with a name in another case. The network ID covers the decoded value, so this is harmless. |
| A store also serves blobs that it does not hold | An audit of one store passed |
| NaN and infinity in a base model | The arithmetic was undefined for them |

The last gap was also a defect: the Go auditor accepted such a base model, whose 8-bit copy
depends on the processor. Honest stores never produce one. Both auditors now refuse it.

Three changes followed the reading of the Go auditor, after the first version was committed: the
frontier check for foreign leaves, ending an archive audit at its last listed round, and exit code
3 for a selected round that an archive lacks.

## Options

- **CBOR.** `cbor2` encodes. Its decoder expands tags, including shared references, before a
  caller can refuse them, so a short function reads the protocol's subset instead.
- **VRF.** No dependency offers ECVRF with Elligator 2, so it uses Python integers. It runs once
  per round.
- **Summaries** decide which blocks to fetch. Pages from stores are linked to the signed head
  first; otherwise one lying store could fail the audit of an honest ledger.

## Checks

- One flipped bit in each of the 259 files of the golden archive, with the first version: both
  auditors failed on 136 files, and neither reads 113 (round lookups, the copy of the genesis, objects
  of other starting points). Go alone reads 7 (objects, and the last summary for its sync). Python
  alone failed on 3: the two files of the unfinished round, and the unsigned index.
- The golden archive detects each of these errors in the Python arithmetic: a fused momentum step,
  no clamping of variances, flooring a counter, and truncating the 8-bit copy.
- The archive of 21 summaries takes 1.0 s in Python with start-up, and 0.09 s in Go. The Python
  auditor has not been measured at full size.

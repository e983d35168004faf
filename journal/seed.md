# Seed and sample

## Problem

The sample must be unpredictable before the round opens, must not be chosen by a hostile
depot, and must be checkable by a unit that has 10 KB per round and no list of units.

## Seed

| Option | Who can bias it | Verdict |
| --- | --- | --- |
| Hash of the opening block | The proposer, without limit: it varies the time and the entries | Rejected |
| Hash of Ed25519 signatures | Any signer, without limit: a verifier cannot check the nonce | Rejected |
| Combination of five VRF outputs | The leader picks one of 21 subsets, in every round that it opens | Rejected |
| Threshold signature | Nobody, but it needs distributed key generation, repeated at each depot change | Rejected for its cost in operation |
| The opening proposer's VRF output over the previous seed | A hostile depot chooses between its own output and giving up the turn | Version 1 |

These are arguments, not measurements. Two hostile depots get a choice among a few seeds. With
2,000 of 20,000 units sampled and 10% compromised, the compromised count has a standard deviation
of 12.7, so the best of three seeds adds about 11 units to an expected 200.

The VRF key is derived from the validator's seed by hashing, so the two schemes share no scalar and
a depot still manages one file.

### Version 2

That estimate looked at the number of compromised units, and missed the single unit. A choice between
two seeds lowers a chosen unit's rate from 10% to 1%, and looking four rounds ahead kept it out of 500
samples. Any design in which a hostile depot has a choice in every round fails this way, so in at least
half of the rounds it must have none.

| Option | Verdict |
| --- | --- |
| A VRF input without the previous seed | Ends the lookahead, but leaves the 1% |
| A fixed leader for the opening block | Changes the leader rule, and a hostile leader of every height after the cutoff could delay the model |
| A fixed order of depots per round; each proposer reveals its output if it precedes the recorded one | Chosen |

The leader rotates, so the first depot of the order proposes within seven blocks, at most 35 s; the
[short timer](short-timer.md) keeps that. Five
rounds in seven then have an honest seed that nobody can replace. In the test, two depots that know all
outputs in advance and withhold at will leave their target 126 of the expected 175 samples (72%). It
costs about two 80-byte proofs per round. The seed is known during the preceding round, so a key that
is enrolled in that round can be chosen to be in its first sample, but in no later one.

Each seed is now used one round later; see [advance-notice.md](advance-notice.md). Version 4 [demotes a depot that withholds](bugs/kx11-sampling-and-overrides.md).

## Sample

| Option | Size | What a unit needs |
| --- | --- | --- |
| Shuffle of the unit list | Exact | The list, or its rank in it with a proof; revocations move ranks |
| Score below a fixed probability | Binomial, 2,000 ± 42 | The seed |
| Score at most the 2,000th lowest score | Exact | The seed and one threshold |

The third was chosen. The state commits to the threshold, which costs 34 bytes per head and one
SHA-256 per active unit and round on each depot. The score hashes the unit's key rather than an
index, so a unit needs no enrollment record at all. A key cannot be ground against future seeds,
which do not exist when it is enrolled.

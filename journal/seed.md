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
| The opening proposer's VRF output over the previous seed | A hostile depot chooses between its own output and giving up the turn | Chosen |

These are arguments, not measurements. Two hostile depots get a choice among a few seeds. With
2,000 of 20,000 units sampled and 10% compromised, the compromised count has a standard deviation
of 12.7, so the best of three seeds adds about 11 units to an expected 200.

The VRF key is derived from the validator's seed by hashing, so the two schemes share no scalar and
a depot still manages one file.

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

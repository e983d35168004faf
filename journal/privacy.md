# Noise, the loss and stop names

**Problem.** Updates are public. With 36 hours of history and no noise, a day of updates gave away 66% of the nonzero readings of real stops, against 43% by guessing. Losses ranked those stops by volume with a correlation of 0.97, and the ledger named each stop. [docs/privacy.md](../docs/privacy.md) has the final figures.

## Each measure's own gain

Points above guessing with 29 updates, synthetic / Montevideo, three seeds:

| Measures | Points |
| --- | --- |
| None, 36 hours | 21.6 / 22.8 |
| Noise alone | 12.0 / 12.3 |
| A week of history alone | 6.9 / 2.1 |
| Both | 4.1 (3.9 to 4.2) / 0.1 (-0.5 to 0.6) |
| Both, with 200 updates and five times the attack's steps (one seed, 40 stops) | 4.7 / -0.1 |

The week helps more than the noise against this attack, probably because days are nearly interchangeable in a mean gradient, so that matching ends in a local minimum. Only the noise is a guarantee, and it leaves about 20 points to an attack that recovers the noisy series. The attack models neither the augmentation nor the drift within a round; it learns their covariance from shadow stops.

## One value per hour

This section and the next describe releases 0.2.0 to 0.4.0. A [noise log](noise-log.md) has replaced their records.

| Option | Result |
| --- | --- |
| Noise from key and hour, without state | A changed count gets the same noise, so two values reveal the exact ratio of two small integers. A new time zone does the same for neighboring hours. |
| Noise from key, hour and count, without state | No exact ratio, but every rewrite or change of settings spends epsilon again. |
| Random noise and a record | Each loss of the record spends epsilon again. |
| After a change or a lost record, use only later hours | A proposal that sets the time zone would stop the whole fleet for a week. A unit also cannot tell a lost record from its first start, so it could never use existing history. |
| **Noise from key, hour and count, and a record in two copies** | Either half covers the failure of the other. Only a lost record together with changed data gives a second value. |

That left a common case open: a replacement with a new key and the old sensor file doubled epsilon. Nothing links it to its predecessor if operators revoke and enroll instead of swapping, and the sensor's directory is read-only, so no record can travel with the file. A unit without a record now uses only later hours. Exempt are units of release 0.1.0 and, for four weeks, those of the genesis, because otherwise an upgrade or a launch would void a week of rounds.

Local hours are the unit of aggregation, because splitting the hourly rows of India at UTC hours would be wrong. When the zone changes, rows with local times move, and the record moves with them. Instants stay, but a change by half an hour moves rows into a neighboring hour, which is marked as withheld. The record forgets by count, not by time, so a wrong clock cannot empty it.

Noisy counts are not clamped at zero for the built-in trainer. That would add 0.087 to the mean log count of each empty hour, which is 80% of the hours in Montevideo. Trainer commands get both forms, because an existing one may take a square root of `count`.

## Several networks on one device

Each unit had its own key and record, so a second network on the same file drew independent noise. Options:

| Option | Result |
| --- | --- |
| One noise key for the device | Equal values only for equal counts, so a late row or another `aggregation` gives a second value. Two stops on one gateway would reveal equal counts. |
| A record beside the sensor file | That directory is read-only under the systemd service. |
| A setting for a shared directory | Unsafe by default. |
| A locked record in the user's state directory, for each file, column and stop | Built first. Copies of a file, and units of different users, silently stayed independent. |
| One record for the whole device | Two stops on one gateway would train on each other's counts. |
| A directory in `/var/tmp` | Needs no administrator, but `PrivateTmp=` silently gives each service its own. |
| A directory that all users can write | Any local user could read the series or choose its noise. |
| **One directory in `/var/lib/fedledger`, owned by one user, and copies recognized by their readings** | Chosen. The service files of 0.2.0 can already write there, and every other setup is refused instead of separated. A user other than root needs one `install -d`. |

A unit keeps its own record, which takes precedence, so earlier values never change. It fills that record's gaps from the device's, draws the rest under the lock, and writes the device's first. The factors on the loss stay independent.

To recognize a copy, each record has the exact hourly totals of its last two weeks, which do not depend on `aggregation`. They are compared at equal hours, after a conversion of the time zone. Allowing any shift would merge two quiet stops with one commuter each, and equal first bytes would merge stops whose files begin with zeros. The comparison is repeated at each training, so files that diverge stop sharing. A copy that is read with another `interval_label` has other totals, and is not recognized; one of the two settings is then wrong.

## Trainer commands

A command used to get exact counts for forecasts and local comparisons, and could keep them for its next update. A sandbox would depend on the platform. It now gets only noisy counts, and the guard adds the exact ones. With the built-in network as a stand-in (seed 1, 800 rounds), noisy inputs raise the loss by 1.1% / 1.0%, and behind the guard by 0.4% / 0.2%. Such a model also cannot use the absence of noise as a trigger.

## The loss

| Option | Result |
| --- | --- |
| A constant | Hides everything, but a version 1 network, or one whose trainers cannot evaluate, has no other figure. |
| New noise in each round | 29 rounds a day average it out. |
| A ratio to a local model | Exists only for the built-in network. |
| **A permanent factor** | Works for any trainer and keeps trends. The correlation with the volume falls from 0.95 to 0.19. The median of a few units has an arbitrary scale. |

The permanent factor cancels in the ratio of an early and a late loss, which ranked the stops by volume with 0.95 / 0.51 (seed 1), and on Montevideo the variance of 29 losses did with 0.59. A unit is sampled only about three times while the loss still falls, so new noise in each round hides that trend: 0.37 / 0.08. Its scale follows the sample size, because a devnet of three units would otherwise show no trend either.

Not fixed: the ratio behind the first score has 0.91 / 0.67, and the release rule needs it undistorted. The update itself gives 0.9.

## Stop names

A hash of the name falls to a list of the city's stops. Encrypted names need a key that all staff share and nobody can rotate on a ledger. Names in a store's configuration put them on a public server. A pseudonym from the unit's key needs no secret and no ledger rule, and staff already have the enrollment file. The commands refuse a proposal with a name; validators do not, because by then the stores have seen it.

## Disclosure after rounding and weight decay

Without augmentation, an update is a more exact function of the readings. The study's gain over guessing, in points, synthetic / Montevideo, for 29 updates:

| History | With augmentation | With weight decay and whole counts |
| --- | --- | --- |
| 36 hours, no noise | 21.6 / 22.8 | 25.4 / 35.6 |
| 168 hours, noise (the default) | 4.1 / 0.1 | 3.3 / -0.2 |

The rank correlation of one score with the volume rose from 0.32 / 0.30 to 0.32 / 0.47.

## Measured disclosure

```sh
go run ./cmd/fedledger-bench study disclosure
go run ./cmd/fedledger-bench study disclosure montevideo.csv --start 2020-10-01
```

The observer matches gradients on the updates of 120 new units of the built-in network. It sees them before clipping and quantization, and has the data of all other stops. Cells are the percentage of nonzero readings that it states exactly, for synthetic / [Montevideo](../docs/learning.md) stops, as means of three seeds.

| History | Noise | Guessing without updates | One update | 29 updates (a day) |
| --- | --- | --- | --- | --- |
| 36 hours | No | 12.9 / 42.8 | 37.7 / 70.8 | 38.2 / 78.4 |
| 36 hours | Yes | 12.9 / 42.8 | 25.6 / 56.3 | 26.4 / 56.2 |
| 168 hours | No | 14.3 / 45.6 | 19.4 / 46.5 | 20.4 / 46.8 |
| **168 hours, the default** | **Yes** | 14.3 / 45.6 | **17.6 / 45.1** | **17.6 / 45.4** |

This is one attack, not a bound: an observer that recovered the whole noisy series would reach 35 / 63.

| Published value | Magnitude of its rank correlation with the volume |
| --- | --- |
| 29 updates | 0.97 / 0.93 |
| Mean of 29 losses | 0.03 / 0.19 |
| Ratio of the first 3 losses to 100 late ones, at full size | 0.37 / 0.08 |
| One score of a trained model | 0.32 / 0.47 |
| The loss ratio behind a score against the untrained model | 0.91 / 0.67 |

The noise raises the loss of the built-in network by about 0.5%; see the [journal](aggregation-rules.md#the-gain-of-each-defense).

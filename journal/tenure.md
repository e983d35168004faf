# Tenure

**Problem.** With independent samples, a sampled unit's copy is 10 to 33 rounds old, and its patch is four to seven times that of one round. [The manual](../docs/tenure.md) has the result, and [the protocol](../docs/protocol.md#tenure) the rule. The target scenarios keep independent samples, so no speed figure includes this gain.

## The rule

A unit must learn its sample from one notice, sizes must be exact, and the samples of tasks disjoint. The verdicts are arguments, not measurements.

| Option | Verdict |
| --- | --- |
| Store the sample, and draw its new part in each round | A unit that missed one notice does not know whether it is sampled. A restore needs k registries. |
| Give each key a phase, and use the seed of the first round of its period | Whoever generates a key chooses its phase. If k is a multiple of the number of depots, one depot then reveals every seed of that key. |
| One seed per k rounds, with a window that slides over the scores | Samples are known for up to 2k rounds before they start, and one withheld seed changes them all |
| **The lowest score under the last k seeds** | Built. It has no phase, treats all keys alike, and reuses the limits of [tasks](tasks.md). |

The state holds 4 bytes of each seed. Notices became smaller, with a median of 1,139 bytes at k = 16 against 1,161, probably because the threshold of a task compresses and that of version 4 does not.
A score is two rounds of the SplitMix64 finalizer over 128 bits of the key. With 64 bits, 2^32 keys would give two with equal scores under every seed. Drawing 30,000 of a million units took 213 ms at k = 1, 33 ms at 4 and 92 ms at 16, as the best of seven on a busy machine.

**A wrong guess.** The first test expected 0.9 / k of a sample to be new, plus at most 35%. At k = 16 and a sample of 40, it was 8.1% instead of 5.6%: an exact size admits further units whenever few low scores arrive. At a sample of 2,000 it is 6.2%.

## Chosen keys

A key can be chosen against the k seeds of the window, the revealed one, and those of f faulty depots. Without a rule, that buys k rounds per key, and a delegate could renew it by a swap.

| Option | Verdict |
| --- | --- |
| A unit uses only the seeds after its enrollment | The registry has no enrollment round, and a unit would need its record |
| Every new key waits | An enrollment of a whole fleet does not fit the governance object |
| Every new key resets the window | A large fleet has a swap every few rounds |
| **A swapped key waits 15 more rounds, and an enrollment resets the window for f + 2 rounds** | Built. An enrolled key gains one round per known seed, as before, and a swapped key none. |

The wait is for the highest tenure, so that a later proposal cannot undercut it. `TestChosenKeyGainsNoTenure` has five orders of these events.

One gain is inherent in any tenure. A depot that withholds a seed chooses between two draws of 1/k of the sample, which last k rounds. By calculation, that gains √k times as many unit-rounds as before. The [demotion](bugs/kx11-sampling-and-overrides.md) still limits how often.

## Loss and attacks

```sh
python tools/cohort_study/simulate.py data "task=bus optimizer=adam hidden_width=256 update_count=140 variant_count=2 seed=1,2,3 tenure=1,4,8,16" \
  "task=text hidden_width=128 update_count=140 variant_count=2 seed=1,2,3 attacker_share=0,0.1 tenure=1,4,8,16"
```

200 of 2,000 units are sampled and 140 report, for 100 rounds, on one CPU core per run. A unit's data never changes, which is the worst case. The corpus is Python source. Attackers are a fixed tenth of the fleet, never drop out, and send gradient ascent at the bound. The loss is the mean of rounds 65 to 100.

| Task, parameters | Loss at k = 1, by seed | k = 4, % | k = 8, % | k = 16, % |
| --- | --- | --- | --- | --- |
| Montevideo with Adam, 146,000 | 0.1316, 0.1345, 0.1244 | +0.4, +0.5, +0.4 | +0.7, +1.7, -0.4 | +1.1, +1.7, -0.7 |
| Text with SGD, 66,000 | 2.017, 2.015, 2.012 | +0.9, +0.8, +1.0 | +1.2, +1.2, +1.3 | +1.9, +2.0, +1.8 |
| The same with attackers | 2.825, 2.646, 2.768 | +1.1, -0.7, +7.7 | -4.9, -2.9, +5.7 | -9.3, -8.8, +2.9 |

On text, where each unit has only 1,024 characters, every seed loses more with each longer tenure. The attack raises the loss by 31 to 40% at k = 1. A tenure changes that in both directions, and three seeds show no trend. Only this attack was run.

**A miss.** The study was to use 8.9M parameters (`hidden_width=2048`), but no GPU was available, and that width has never run. A large model may fit a repeated sample more closely than these do.

## Traffic

The patch sizes of `steady` copies at 2,000,000 parameters are 58, 91, 249, 811 and 1,553 KB at the ages 1, 2, 10, 100 and 1,000. The table weights them with the ages that the rule gives, and with the [prefetch](prefetch.md)'s limit on the age and its 15.5 KB. The column of k = 1 reproduces that file's figures. A month subtracts the saving of 864 rounds from the measured 346 MB.

| Computed | k = 1 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| A tenth sampled: at the opening, KB | 144 | 68 | 61 | 59 |
| With the prefetch, KB | 237 | 163 | 131 | 106 |
| A unit's month, MB | 346 | 282 | 254 | 233 |
| Downloads from all depots per period, for 2,000 units, MB | 474 | 326 | 262 | 212 |
| 3% sampled, all prefetch: both downloads, KB | 480 | 248 | 178 | 130 |

The measurement is `compact/data-usage.toml` in virtual time, with 400,000 parameters, 200 of 2,000 units, no candidates, one seed and four rounds. Every expected update was saved. The traffic between depots is not counted.

| Measured | k = 1 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| Traffic of a unit with a saved update, KB | 69 | 55 | 49 | 45 |
| Between depots and units per period, with 4.7 MB of check-ins, MB | 17.9 | 15.0 | 13.9 | 13.0 |

## Exposure

The rule alone, with 2,000 of 20,000 units, a tenth of them compromised, over 8,640 rounds. These are means of three seeds.

| | k = 1 | 4 | 8 | 16 |
| --- | --- | --- | --- | --- |
| Share of a sample that is sampled 2 rounds later, % | 10 | 53 | 76 | 88 |
| 8 rounds later, % | 10 | 10 | 10 | 53 |
| Entries into the sample per unit | 778 | 206 | 105 | 53 |
| Sampled rounds per unit: standard deviation; maximum | 28; 981 | 55; 1,093 | 78; 1,217 | 110; 1,341 |
| Highest compromised share of a round, % | 12.3 | 12.4 | 12.7 | 12.4 |
| Highest over the 8 scoring rounds of a release, % | 10.9 | 11.6 | 12.1 | 12.2 |

Someone who needs hours to compromise a unit gains nothing, because 16 rounds are 80 minutes. Someone who can cut off or compromise a unit within minutes has k times fewer targets to reach. The last row is why a small sample scores a candidate k times as long.

## The default stays 1

At 2,000,000 parameters, k = 4 saves 18% of a month that already fits its budget, and costs 0.4% of loss on Montevideo and 0.9% on text, in every seed. A tenure also makes a swap wait six times as long, lets the busiest units pass a tight traffic limit, and breaks programs that call `Round.IsSampled`. The loss of a large model is unmeasured. Where 3% are sampled, k = 4 halves the downloads, and an operator should set it.

# O1: rounds after a saturated processor save too few updates (open)

**Found by** a model, in the [overload scenarios](../overload-scenarios.md), which have the earlier attempts.

**Symptom.** In `overload/cpu-short.toml`, all stores share one core. After three rounds of 2,500 units, the rounds of 125 save only a part.

**Cause.** The load has not dropped for the stores. The 2,200 units that got no turn still wait for their round, and each has missed some. So each compares three
depots, which takes about five handshakes and eight requests. In a trace, that work filled the core for 25 s. All of them are sampled, so neither they nor a store can
tell which 125 will upload. The profile is flat: handshakes take 7 to 18%, and nothing else over 13%.

**Attempt.** Units without a current view [yield and back off](o7-returning-units-fail.md). That helps if few of them are sampled, and does not here.

| One run each, on five to seven cores of a busy machine | Best round | The three rounds of 2,500 | The next three, of 125 |
| --- | --- | --- | --- |
| Before | 298 | 223, 200, 165 | 58, 100, 125 |
| Only a share of the downloads per unit | 500 | 165, 185, 187 | 56, 95, 125 |
| Units yield, with pauses that double up to a minute | 368 | 269, 250, 258 | 63, 77, 113 |
| And pause only after an overloaded store | 417 | 240, 212, 239 | 79, 111, 120 |

Telling every waiting unit of each round would keep it current. It was not built: by the same trace, 2,500 such units need most of the core in every round.

**Test.** The case `cpu-short` of `TestOpenBugOverload` is expected to fail.

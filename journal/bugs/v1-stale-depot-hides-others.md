# V1: one stale depot hid six healthy ones

**Found by** model testers of the client history and of the unit.

**Symptom.** One depot was cut off, and the other six then rotated their keys in place. `model get` wrote the untrained model, `proposal list` printed no proposal, and new and running units stayed in an old round without a log line.

**Cause.** A client without state accepted the first head, before it tried the other addresses without pinning. A running client reached that fallback only after every long poll had failed, and the stale depot held its poll open.

**Fix.** `client/discovery.go`.

- With fewer than three heads, a sync first asks the stores that presented another key, without pinning. A client without state also asks the addresses in the roster of the largest head. A returning client does not, because retired validator keys could sign a roster of three forged depots.
- A client without state needs three depots, like a returning one. That also covers six depots that are overloaded or have moved. Mirrors, which the user chose, and `status`, which has to describe an outage, still accept one head.
- The long polls end in a sync once a key has changed and fewer than three depots have not failed.
- `Submit` syncs after a changed store key, and verifies progress proofs under the current roster.

**Tests.** `client/discovery_test.go`.

**Cost.** While fewer than three depots answer, commands other than `status` exit with code 3 unless `--store` names a survivor.

# G9: compromised units that read whole copies filled a thin link

**Found by** a model, in the [review of the routes](../store-routes.md).

**Symptom.** A store admits three downloads per sampled unit, and served them in order of arrival. At 10 Mbit/s, 60 compromised units that
each read three copies of 2 MB delayed every honest patch, and every poll for the opening, by almost five minutes.

**Cause.** The admission had a count per unit, but no share of the bytes.

**Fix.** Each sampled unit has an equal share of a store's link, such that all shares take half of a round at five depots. A download that takes
its unit beyond that is an *excess* download. Bytes count as they are sent, or while they wait.

- Excess downloads start after all others, those of the unit with the fewest bytes first. An honest unit that needs a whole copy
  waits for one copy of each compromised unit, as it would for honest ones. Claiming to resume gains nothing.
- The link applies the same order to running downloads, so units cannot stall until all are admitted and then read at once.
- The share follows the measured capacity, and is checked when a download is next in line and at each write. At its arrival, a restarted store
  may still assume 200 Mbit/s.
- Waiting excess downloads delay the openings only beyond eight per patch of the previous or the current round. Each one that starts lets one
  opening pass, and so does each half second, so a restarted store learns that the fleet takes patches.

| Option | Why it lost |
| --- | --- |
| One copy per unit | It only triples the number of units that the attack needs. |
| The shortest download first | The openings would still wait. |
| Excess downloads never delay an opening | Built first. A fleet that needs whole copies lost its backpressure: in `overload/link.toml`, up to 1,300 downloads waited at each store. |

**Tests.** `TestWholeDownloadsOfCompromisedUnitsDoNotDelayAPatch`, `TestRestartedStoreLearnsThatTheFleetTakesPatches`,
`TestFleetThatNeedsWholeCopiesWaitsForItsOpenings`, `TestOnlySentBytesCountTowardTheShareOfAUnit`.

**Cost.** On a thin link, a unit without a base for a patch gets its copy after all patches. Compromised units can still take their shares,
and beside waiting replicas the usual 22% of the link.

# G9: compromised units that read whole copies fill a thin link (open)

**Found by** a model, in the [review of the routes](store-routes.md). It is shown in virtual time, not yet on running daemons.

**Symptom.** A store admits three downloads per sampled unit, in order of arrival. At 10 Mbit/s, 60 compromised units that each read three copies
of 2 MB delay every honest patch by almost five minutes.

**Cause.** The admission has a count per unit, but no share of the bytes. Polls for the opening also wait behind all downloads.

**Options.** A budget of one copy per unit only triples the number of units. Serving the shortest download first protects patches, but the
openings would still wait. Ranking a unit's bytes above its fair share of the round after the openings solves both. It also removes the
backpressure of the openings on links where honest downloads exceed that share, so it needs the overload scenarios on a quiet machine. None is built.

**Test.** `TestWholeDownloadsOfCompromisedUnitsDoNotDelayAPatch` is expected to fail.

# U3: units that were always sampled never scored or installed

**Found by** a model tester of the unit.

**Symptom.** With `exact_model`, slow evaluations never gave a score. On a slow link, the download of a release restarted in every round and never ended.

**Cause.** The released copy was downloaded between the two evaluations, when the next round had already cancelled downloads. A cancelled download kept nothing.

**Fix.** Both copies are downloaded before the first evaluation. `client.PartialDownload` keeps an interrupted download in memory, and the unit continues it after its round, without drawing a download slot again.

**Tests.** `TestAlwaysSampledUnitWithExactModelScores`, `TestPreemptedDownloadOfAReleaseResumes`.

**Cost.** Up to one model file in memory during a sampled round. A restart still repeats the download.

# K294: a drop of the link restarted the download of the base model

**Found by** a model tester of the clients.

**Symptom.** A modem that reconnected for a second cost the round, and up to four copies of the model.

**Cause.** The read ends once all depots have failed. The unit repeated it without the segments that it had verified, which only background downloads kept.

**Fix.** The downloads of a sampled round keep them too. The attempt that received most gives the rate of the link.

**Test.** `TestDownloadOfTheBaseModelResumesAfterTheLinkDrops`. No cost.

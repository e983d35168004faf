# K80: anonymous bodies evicted the upload of a replacement model

**Found by** a model tester of the fix of G6, which caused it.

**Symptom.** With 130 addresses that each kept an unfinished proposal open, `proposal submit --model` reached only four depots.

**Cause.** The model shared the memory limit of anonymous bodies, where the operator's address held the most.

**Fix.** Bodies after verified signatures have their own 128 MiB. A hostile depot can repeat the signatures, so there the victim is the oldest
connection of the addresses with the most connections. Evicting the operator then takes 64 MiB of other bodies during the upload.

**Test.** `TestOtherBodiesDoNotEvictASignedOne`. **Cost.** Up to 128 MiB more during a replacement.

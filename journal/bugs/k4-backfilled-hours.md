# K4: a replacement unit redrew hours that reached its file late

**Found by** a model tester of the clients.

**Symptom.** A new unit without a record whose file was 48 hours old at its first sampled round gave those 48 hours a second value.

**Cause.** The first usable hour was the end of the file.

**Fix.** It is the present hour by block time, if that is later. Without a time zone, 14 hours are added.

**Test.** `TestReplacementDrawsNoNoiseForHoursThatAreFilledInLater`.

**Cost.** Such a unit waits longer by the lag of its file, or by up to 26 hours without a time zone.

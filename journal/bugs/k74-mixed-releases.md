# K74: a unit of 0.3.0 that read a copy redrew the hours of an upgraded unit

**Found by** a model tester of the fixes to sensor files and noise.

**Symptom.** Each hour that the upgraded unit used first got a second value from the old one.

**Cause.** The old unit cannot read the new totals, so it did not recognize the copy.

**Fix.** An upgraded unit migrates the device's record of each copy that it recognizes. The old unit then stops training until it is upgraded.

A unit of 0.3.0 that was first started beside an upgraded one still drew its history before it was recognized. An upgraded unit therefore also writes its totals in version 1. The old unit recognizes its copy from them, and refuses the record beside them. With the package of 0.3.0 and a file in another time zone, the copy was refused and another stop trained.

**Tests.** `TestVersion1RecordOfACopyIsMigratedSoThatItsUnitDrawsNoMore`, `TestUnitOfRelease030CanRecognizeACopyBeforeItsFirstDraw`.

Release 0.3.0 recognizes no copy with another `interval_label` ([KX1](kx1-interval-label.md)). A second directory therefore has the totals of the other label, beside an empty record that it refuses. `TestUnitOfRelease030CanRecognizeACopyWithAnotherLabel` shows that.

**Cost.** That pause, and two more small files for each new hour.

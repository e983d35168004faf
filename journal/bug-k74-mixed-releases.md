# K74: a unit of 0.3.0 that read a copy redrew the hours of an upgraded unit

**Found by** a model tester of the fixes to sensor files and noise.

**Symptom.** Each hour that the upgraded unit used first got a second value from the old one.

**Cause.** The old unit cannot read the new totals, so it did not recognize the copy.

**Fix.** An upgraded unit migrates the device's record of each copy that it recognizes. The old unit then stops training until it is upgraded.

**Test.** `TestVersion1RecordOfACopyIsMigratedSoThatItsUnitDrawsNoMore`.

**Cost.** That pause. A unit of 0.3.0 that is first started beside an upgraded one draws its history before it is recognized.

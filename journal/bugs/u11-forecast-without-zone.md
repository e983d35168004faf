# U11: without a zone, the forecast had 4 of the next 24 hours

**Found by** a model tester of the connectors.

**Symptom.** At UTC+09:00, with an export that was 20 hours old, most of the forecast was in the past.

**Cause.** The first hour assumed the westernmost zone, and the file still had 24 hours.

**Fix.** The last hour assumes the easternmost zone.

**Test.** `TestForecastWithoutAZoneHasTheNext24HoursAtEveryOffset`.

**Cost.** Without a zone, `hours` has up to 50 elements. Applications look hours up by `start`.

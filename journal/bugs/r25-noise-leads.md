# R25: leads on noise, trainers and `evaluate`

**Found by** reading, by model testers of the connectors and the clients.

| Lead | Result |
| --- | --- |
| A shorter period makes a network new | Fixed: [K5](k5-shorter-period.md) |
| A backfilled file is drawn again | Fixed: [K4](k4-backfilled-hours.md) |
| The zero noise key of `predict` | Fixed: [K6](k6-reversible-noise.md) |
| `evaluate` runs the exact model | Fixed: [K12](k12-predict-as-a-stop.md) |
| A sparse buffer | Fixed: [K14](k14-sparse-buffer.md) |
| A unit whose own clock is ahead records open or future hours for a forecast | Shown in one process, and fixed. Until a head confirms the time, the zeros at the end of the file and the hour before them get no value, and a unit without a record does not choose its first hour. `TestUnverifiedClockRecordsNoOpenHours` |
| Each target of a symbolic link leaves a directory of records | No wrong value: a tester saw equal values over six targets. A year of readings takes about 200 KB for each target. They are not deleted, because another network may still read a copy. |
| The zone rules were not compared with IANA 2026f | Not checked again; no copy of that release was available. |

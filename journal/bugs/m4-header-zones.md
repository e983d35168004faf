# M4: a time zone in the header was ignored or misparsed

**Found by** a model tester of the connectors.

**Symptom.** `Date/Time (Europe/Berlin)` and `Timestamp (US/Pacific)` were read as local time, and `Timestamp (Etc/GMT+6)` as UTC.

**Cause.** Only the first text with a slash was tried, and the pattern lacked capitals, digits and `+`.

**Fix.** Every candidate is looked up. A name of a known area that is no zone, or the abbreviations of two foreign offsets, refuse the file.

**Test.** `TestHeaderNamesAnyZone`.

**Cost.** None.

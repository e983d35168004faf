# K293: a clock behind the stored checkpoint gave a forecast of past days

**Found by** a model tester of the clients.

**Symptom.** A unit that started without a link, with its clock two days behind, wrote an `ok` forecast of past hours. With a clock in 1970 it replaced a good forecast by `no_data`.

**Cause.** Only heads that arrived after the start bounded the time.

**Fix.** Until the first head, the forecast's time is at least the latest one that the unit had verified before its start. That bound does not count as verified, and the first head replaces it, because operators may have corrected the ledger's time meanwhile.

**Test.** `TestStoredBlockCorrectsAClockThatIsBehindWithoutALink`. No cost. The time for which the unit had no power stays unknown.

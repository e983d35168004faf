# X22: other users can read the forecast

**Found by** a model reviewer of the promises. The systemd unit said that all data but the model stay private; docs/deployment.md, that any user can read `forecast.json`.

**Cause and fix.** Other programs must read the forecast, so the comment was wrong. It now names both files.

**Test.** None, because only text changed. No cost.

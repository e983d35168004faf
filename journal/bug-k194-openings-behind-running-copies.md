# K194: whole downloads still held the openings back

**Found by** a model tester of the [share of each unit](bug-g9-whole-downloads-on-thin-links.md), on running daemons with links of 10 Mbit/s.

**Symptom.** Beside 60 compromised units, seven honest ones lost one or two of four rounds of 30 s, and saw those only after their end.

**Cause.** Seven patches let only a few excess downloads wait, so each opening needed the start of another one. In the first round, the stores had admitted
nearly all before they knew their links. Those ran for minutes, and no other started.

**Fix.** An opening also passes after half a second without one.

**Test.** `TestOpeningsPassWhileNoExcessDownloadCanStart`.

**Cost.** A store opens a round for at least two units a second, whatever its queue of whole copies.

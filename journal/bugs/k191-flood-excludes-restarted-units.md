# K191: one address kept all restarted units out

**Found by** a model tester of the [fix for returning units](o7-returning-units-fail.md), which had caused it.

**Symptom.** One address held 1.3 times the connection limit in long polls at each store. Restarted units at another address saved nothing, although
they were sampled. Units of the previous build saved every round.

**Cause.** All connections of a standing backlog are older than 0.25 s, so the listener refused every marked handshake. A unit without a current view
marked each handshake until a head sampled it, and so never got one.

**Fix.** Old marked handshakes keep a quarter of the accepted connections, after a burst of 16. A flood can mark its own and use that up, so a unit also
omits the mark after each minute of pauses.

**Tests.** `TestFullListenerRefusesOldDeferrableHandshakesBeyondTheirShare`, `TestUnitReportsARefusalAndStopsYielding`. In the tester's script, all
three units now save five of five rounds.

**Cost.** A storm of returning units takes a quarter of the new connections of a full listener.

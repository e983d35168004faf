# KX4: connections without TLS have no rate per address (open)

**Found by** a model, in the [review of anonymous clients](anonymous-clients.md#not-bounded).

**Symptom.** Each new plain connection gets a new allowance of 8 KB, so a client that reconnects is never delayed.

**Cause.** Only TLS handshakes have a rate per address.

**State.** No fix was tried. A rate must admit the check-ins of 85,000 units behind one address, and must be measured with that fleet.
`TestReconnectingPlainClientHasABoundedRate` is expected to fail.

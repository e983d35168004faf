# KX4: connections without TLS, and three queues, had no share per address

**Found by** a model, in the [review of anonymous clients](../anonymous-clients.md#not-bounded) and that of the [routes](../store-routes.md).

**Symptom.** A client that reconnected without TLS was never delayed. One address could also fill the queue of explorer queries, the
proposal decoders and the loads of uncached manifests, transitions, copies and segment chains. The last two delayed sampled units.

**Cause.** Each new connection got an allowance of 8 KB, and only handshakes had a rate. The queues served in order of arrival.

**Fix.** An address has 2,500 plain connections a second after a burst of 10,000. That rate is separate from the one of handshakes, so
a plain flood takes no handshake from a unit, and a check-in that waits falls back to TLS. A plain connection has an allowance of one check-in,
which it cannot overdraw. Connections above the rate wait; none is refused. The queues are a `transport.AddressMutex`, which addresses hold in turn.
Depots and signed requests have a turn of their own.

**Tests.** `TestReconnectingPlainClientHasABoundedRate`, `TestCheckInsOfALargeFleetAtOneAddressAreNotDelayed`, `TestAddressesHoldAMutexInTurn`.

**Cost.** A plain request above 512 bytes waits for its address's rate of request bytes, 1 ms on an idle store.

**Still not bounded.** The kernel completes connections and fills receive buffers before the store sees them. Only a firewall can limit that.

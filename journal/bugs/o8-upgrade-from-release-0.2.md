# O8: rounds were void while three or four depots ran release 0.2

**Found by** a model, in the upgrade test of release 0.3. With three depots upgraded, a round was void with no update, until five ran the same release.

**Cause.** Release 0.2 offers a blob with `PUT /v1/peer/replicas`, and 0.3 on a stream at `GET` of that path. Each refused the other, so no entry store reached five holders.

**Fix.** A store accepts the old request while the network is at protocol version 1 or 2. Old entry stores then reach every depot, and units fail over to them. Sending the old
request too was not needed: with 0 to 7 depots upgraded, each of four rounds saved 41 of 42 updates, on loopback with a period of 4 s. One unit was stopped.

**Tests.** The first step of `TestExternalRollingUpgradeFromSecondRelease` has a void round without the fix. `TestOfferOfRelease02IsAttestedOnlyInItsProtocolVersions`.

**Cost.** 70 lines that only an upgrade from 0.2 uses. Until five depots are upgraded, a unit that starts at an upgraded store uploads again, so the stores of 0.2 take all uploads; that was not run
at full size. Depots of 0.3.0 itself still refuse the request. In protocol version 1, units and depots of different releases share no upload protocol, so such a network is upgraded to version 2 first.

**Why the code stays.** It serves only old depots, so its removal was considered. An upgrade through 0.3.0 is no substitute: that release has this very bug, so seven operators would have to
restart together, and would run a release that can lose saved updates. Without the code, the fix would be a changelog entry. It can go with the first release that no longer opens networks of version 2.

# K321: leads on floods

**Found by** model testers of the auditors and of the overload fixes. They had not reproduced these.

| Lead | Result |
| --- | --- |
| Long polls from 199 addresses kept all listeners at their connection limit, and voided ten rounds of 5 s. | Open, in a milder form: the worst of eight flooded rounds saved 66 of 102, and none was void. A full listener holds a handshake for up to 2 s, and such a period has a timeout of 1 s. With 3 s, two runs saved at least 98, but [that change was undone](k320-comparisons-keep-stores-overloaded.md). `TestSampledUnitKeepsItsPollsInTheBacklogOfFullListeners` is expected to fail. The stores had 2,048 descriptors; at a period of 25 s, the tester lost no update. |
| At the memory limit, a flood may lock out restarted units as in [K191](k191-flood-excludes-restarted-units.md). | No bug. Only the limit on connections slows the accepts, so no backlog forms in which handshakes could be refused. The manual said that of both limits, and was corrected. |
| A flood that marks its handshakes can use up their share. | True, and bounded: a unit omits the mark after each minute of pauses (`TestUnitReportsARefusalAndStopsYielding`). A share per address would let a real fleet, which has many addresses, bypass the refusal. |
| If 40% of a sample are compromised, their shares of downloads fill every link. | Not run. That is a flood that fills the links, which may void rounds. Their requests equal those of honest units that need a copy, so a store cannot refuse them. |
| Signed downloads without TLS had no effect. | No bug. That port serves only the head without TLS. |
| `fedledger-audit` did not finish in 120 s beside a flood from its own address. | Not run again. Each of its connections waits up to 2 s in the backlog. It is slow, and gives no wrong verdict. |

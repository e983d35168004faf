# G2: anonymous proposals exhausted a store's memory

**Found by** a model tester of overload.

**Symptom.** 120 proposals of 328 KB, whose arrays held nulls, took a store from 34 to 1,710 MiB.

**Cause.** The CBOR library accepts null for any type and continues after errors, so it allocated a whole element per byte.
`Decode` then encoded the value again before it refused it. Any number of requests decoded at once.

**Fix.** `protocol.Decode` first walks the input beside the Go type, without allocating, and refuses a value whose type or
length `Encode` would not produce. That covers every decoder of the system, and refuses no canonical encoding. Each of the two
routes that take a proposal decodes one at a time. A request body counts toward the memory limit as its bytes arrive, and
`ReadFrame` allocates a large frame only as it arrives.

**Tests.** `TestArraysOfShortValuesAllocateInProportionToTheirSize`, `FuzzDecodeAllocatesInProportionToItsInput`,
`TestEveryCanonicalEncodingIsDecoded`, `TestTruncatedFrameAllocatesInProportionToItsBytes`, `TestProposalsAreDecodedOneAtATime`.
`TestStalledProposalsAreEvictedAtTheMemoryLimit` now sends the bodies, because an announced body holds no memory.

**Cost.** Two more passes over each decoded value, and one more copy of frames above 64 KiB.

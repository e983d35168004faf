# G3: stalled downloads exhausted a store's memory

**Found by** a model tester of overload.

**Symptom.** 1,200 unread downloads of dithered copies took a store to 2.6 GB in 15 s. Patches did the same more slowly.

**Cause.** A response kept its buffer after the cache had evicted it, and nothing counted that. The cache held four of up to
nine copies in use, so each request could derive a new one.

**Fix.** A `transport.CachedBuffer` counts toward the listener's 128 MiB from its eviction. It does not count earlier, because the
patches of a large fleet exceed that limit by themselves. The cache holds all nine copies. At the limit, the listener closes only
the connections of the largest address, so a client cannot end a unit's download by sharing its buffer.

**Tests.** `TestStalledDownloadsHoldBoundedMemory`, `TestFloodLosesOnlyItsOwnConnectionsToASharedBuffer`.

**Cost.** Up to five more cached copies, 10 MB at full size.

The second test was checked later: it fails if an eviction closes all holders of a buffer.

**The tester's script for patches reported the bug again** on a busy machine: 155 MiB more for 218 connections. It allows 0.5 MiB per connection, so below about 310 connections the fixed
bound, 128 MiB and a cache of 38 MiB, exceeds its limit. The memory is bounded: in 420 s instead of 80 s, 781 connections added 151 MiB, and the script passed.

# R24: a large archive segment was read again for each request

**Found** as a lead by a model reviewer of the code. A test confirmed it for a segment above 64 MB.

**Cause.** The cache was emptied whenever it exceeded 64 MB.

**Fix.** It evicts the oldest files, and always keeps three segments. Pages and tiles have their own cache.

**Test.** `TestLargeSegmentIsReadOnce`.

**Cost.** A reader may hold three segments of any legal size.

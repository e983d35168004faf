# R22: uncounted memory, and HEAD requests in the link estimate

**Found by** a model reviewer, by reading.

**Symptom.** `PUT /v1/models`, pages of unit reports and `/v1/explorer/depots` held buffers outside the memory limit. `HEAD`
requests raised a store's estimate of its link.

**Cause.** Those handlers did not track their buffers. The pacer was charged for the body of a `HEAD` response, which net/http
discards, so it saw a high rate without a queue.

**Fix.** The three are tracked. A posted unit report has at most 336 bytes, and needs no tracking. A `HEAD` response is paced as its header.

**Tests.** `TestUnfinishedRequestBodiesHoldBoundedMemory`, `TestHeadRequestsDoNotRaiseTheEstimateOfTheLink`.
`TestOneAddressCausesBoundedWorkOnAFastLink` relied on the bug to warm up the estimate, and now does that with `GET`.

**Cost.** None.

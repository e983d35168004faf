# G8: error responses outside the documented form, and requests without a timeout

**Found by** a model tester of overload.

**Symptom.** Status 412 was cacheable for a year, 412 and 416 lacked the error header and body, a malformed chunk gave 500, and
`OPTIONS *` or `Expect: x` with a withheld body kept a connection forever.

**Cause.** net/http writes these responses, and reads these bodies, without the store's handlers.

**Fix.** `transport.ServeContent` writes its failures in the documented form. A malformed body has the code `malformed`. The server
has a read timeout for bodies that no handler reads, and `OPTIONS *` reaches the handlers.

**Tests.** `TestEveryFailureHasTheDocumentedForm`, `TestBodiesThatNoHandlerReadsTimeOut`. **Cost.** None.

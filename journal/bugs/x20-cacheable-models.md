# X20: which model responses are immutable

**Found by** a model reviewer of the promises. docs/openapi.yaml implied that all are. Responses to a query are not cacheable, and plain frames under `/patches/` last a minute.

**Cause and fix.** The summaries of both paths now say so.

**Test.** None, because only text changed. No cost.

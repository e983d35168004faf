# R7: reversed summaries were cached as immutable

**Found by** a model reviewer, by reading, and reproduced with nginx by a model tester.

**Symptom.** A cache that ignores queries served the body of `?newest_first` in place of the plain range, which then failed its verification.

**Cause.** The rule that a body selected by the query is not cacheable covered only model files.

**Fix.** It covers summaries too (`TestEveryFailureHasTheDocumentedForm`). Clients with mirrors do not send the query, so that costs nothing.

# X21: paths and parameters that only one document listed

**Found by** a model reviewer of the promises. docs/configuration.md had `/healthz` and `/readyz` only on the monitoring listener, and docs/openapi.yaml lacked `end` of `/v1/explorer/rounds`.

**Cause and fix.** A store serves all three on its public port. Each document now lists what it lacked.

**Test.** None, because only text changed. No cost.

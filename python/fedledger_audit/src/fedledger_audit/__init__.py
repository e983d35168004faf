"""An auditor of fedledger networks, written from docs/protocol.md and docs/model-formats.md.

Run it as `python -m fedledger_audit`, or call `fedledger_audit.audit.Auditor`.
"""

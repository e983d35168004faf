# K674: the Python auditor reported bad input as a failed or unavailable audit

**Found by** a model tester of the operator's tools. With `unit-genesis.json`, `fedledger-audit` exited with 1, which means that verification failed. For a missing `--archive` directory it exited with 3, where `fedledger audit` exits with 2.

**Cause.** The check for the unit list raised a `VerificationError`, and nothing checked the directory.

**Fix.** Both exit with 2, as does a regular file for `--archive`. A false `unit_list_hash` still gives 1, which a model tester found the first version to have changed. The Python auditor still needs the complete genesis for a later round, which the manual now says.

**Tests.** `test_genesis_without_its_unit_list_is_a_usage_error` and `test_missing_archive_directory_is_a_usage_error` failed without the fix.

**Cost.** None.

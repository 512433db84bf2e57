# Another ledger's directory was blamed on a sound store

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a store in `storage.paths`, a `data_dir` that named another ledger's directory exited as `locked`, not
`mismatch`. The message advised deleting the sound store's `owner`.

**Cause.** The folders' owners were checked before the ledger.

**Fix.** The ledger is checked first.

**Test.** `test_another_ledgers_directory_is_not_blamed_on_an_outside_store`.

**Cost.** None.

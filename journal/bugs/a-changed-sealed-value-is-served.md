# A sealed value that was changed with its checksums is served

**Found by** a model's audit of this journal.

**How it showed.** A test writes a table again with another value and good checksums. A plain read gives that value, and a proof is refused.

**Cause.** A table is read back and proved when it is written, and by `verify`. Later reads and the scrub check only its checksums.

**Still open.** No fix has been tried. Sealed versions keep no tree, so checking each read would make it as slow as an old proof, which took over 100 ms with 400,000 accounts.

**Test.** `SealedValues.OneThatItsRootDeniesIsRefused`, expected to fail, in `tests/faults/mending_without_logs_test.cc`.

# Going back over damaged stores compared no histories

**Found by** an independent model tester of the operator's tools.

**How it showed.** `restore --go-back` discarded a damaged directory that held another history than the backups, with no
`--last-copy`.

**Cause.** A stretch whose last header could not be read was skipped.

**Fix.** The marker's header is compared instead, if the backups reach it. A stretch that nothing shows to be the same
counts as not backed up.

**Test.** `test_going_back_over_damaged_stores_still_compares_histories`.

**Cost.** Over damaged stores that are ahead of the backups, a restore needs a peer or `--last-copy` more often.

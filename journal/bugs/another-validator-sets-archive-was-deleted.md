# Another validator set's archive counted as this ledger's

**How it showed.** A model-labelled review put the archive of a ledger with the same genesis state and other validators in the archive's place. Retention and `history drop --last-copy` deleted it.

**Cause.** Both compared only the ledger's hash, which leaves the validators out.

**Fix.** They compare the whole identity, as a start does.

**Test.** `Restore.AWindowSparesTheArchiveOfAnotherValidatorSet`.

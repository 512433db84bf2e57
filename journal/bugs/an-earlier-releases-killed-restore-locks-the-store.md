# An earlier release's killed restore locks a directory out of its store

**Found by** an independent model tester of the fixes to claims. **Open.** Nothing is lost.

**How it shows.** This release has run with an outside store. After a downgrade, 0.3.1's restore is killed early in its discard. This release's `restore` and `resync` then exit as `locked`.

**Cause.** That release retires no token, and has not yet emptied the store. So the directory is behind a claim whose store is whole, just as [an older copy that has often started](an-older-copy-outran-the-claim.md) is.

**Fix.** None. Accepting it was the rule that let such a copy cut the store, and the refusal names the way out.

**Test.** `test_a_restore_by_an_earlier_release_has_yet_to_empty_the_store` is expected to fail. It makes that state with this release.

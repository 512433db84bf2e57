# The note of a given-up backup blocked permits

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** A validator had once been restored from backups whose newest, of 15, had lost its manifest. The network went
back to 3, and on to 8. When that validator was the only holder of 8, `permit` was denied because it knew of 15.

**Cause.** Only `restore --go-back` removed the file `reached`, and no fence applies to it, since it names no term.

**Fix.** The node removes the file once it holds that version, or all that a quorum does. A validator must also have no vote that is
still open.

**Test.** `test_a_given_up_backup_holds_up_no_permit` in `tests/e2e/test_repeated_revivals.py`.

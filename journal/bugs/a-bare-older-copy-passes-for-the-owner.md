# An older copy with no markers and no ledger store passes for the owner

**Found by** the model that fixed [the wider case](an-older-copy-without-markers-took-the-store.md).

**How it shows.** A data directory's contents are moved aside, and an older copy with no markers and no readable ledger store is put
into the same directory. `restore --last-copy` then rewrites the outside stores that the contents which were set aside still need.

**Cause.** The copy has the claim's token and the owner's inode, and nothing that shows its version.

**Not fixed.** The owner looks the same once it has lost those files, and refusing both would keep it from being restored.

**Test.** `test_a_bare_older_copy_in_the_owners_directory_leaves_the_store` is expected to fail.

# Copies passed for an outside store's owner

**How it showed.** Two known issues of 0.3.2. An older copy with no markers and no ledger store, written into the owner's own directory, could
`restore` over the stores in `storage.paths`. An older copy that had often started on a copy of the volume cut the real store, if that was damaged.

**Cause.** The first had the owner's inode and token. The second had raised its marker's sequence number, so the damage looked like its own discard.

**Fix.** [Stamps](../decisions/stamps.md) compare only progress.

**Tests.** `test_a_bare_older_copy_in_the_owners_directory_leaves_the_store` and `test_nor_does_it_if_the_store_has_a_flipped_bit`.

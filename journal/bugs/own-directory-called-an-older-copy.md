# The newest directory was refused as an older copy

**Found by** an independent model tester of the operator's tools.

**How it showed.** A node exited as `locked` where 0.3.1 had gone on: when a store's old volume came back after a stand-in, when a
store was moved inside and out again, and when 0.3.1 had restored a lower version. The tester also suspected that a self-contained
copy at the owner's path let a third directory take the original's store, and a test showed it.

**Cause.** A directory forgot its [token](an-older-copy-cuts-an-outside-store.md) when it drew a new one, though a volume that was
away still bore it. A claim was compared by version, which a restore lowers, and an earlier release leaves the claim standing. And
the token, which a copy has too, was taken as proof that the directory at the owner's path was the owner.

**Fix.** A claim also holds the marker's sequence number, which rises through a discard in every release. A directory with the token
and that number or a higher one goes on. A replaced token is kept, with the number at which it was retired, and covers only claims
up to that number, so an older copy gains nothing by running on a stand-in. A directory without the token goes on if the store holds
its marker's last frame and nothing that is known to be committed beyond it. Only a directory with the owner's inode can give a
folder up.

**Failed attempts.** Keeping one token across a stand-in still refused a volume that was away during a restore, and let two copies
that had parted share a token. Accepting only a store that is exactly at the marker refused a node that had crashed under 0.3.1.

**Test.** `test_a_stores_volume_comes_back_after_a_stand_in`, `test_a_store_moves_in_and_out_again_while_another_moves_out`,
`test_a_restore_by_an_earlier_release_locks_nobody_out`, `test_an_upgrade_that_was_undone_with_a_copy_can_be_done_again` and
`test_a_self_contained_copy_does_not_give_its_originals_store_away` fail without the fix.
`test_an_older_copy_gains_no_right_to_a_store_by_running_on_a_stand_in` guards the other side.

**Cost.** The claim, which no release has written yet, grows by 8 bytes. Each recovery lists the data directory once more. A
directory keeps 64 retired tokens as empty files, and a volume that has been away for more replacements than that needs its `owner`
deleted.

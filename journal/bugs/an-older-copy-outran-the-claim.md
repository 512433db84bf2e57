# An older copy got past a claim by starting often

**Found by** an independent model tester of the fixes.

**How it showed.** A data directory and its outside volume were copied at version 10, and the original went on to 12. The copy was
started three times on the copied volume, then met the real one, and cut it to 10. With one validator, 11 and 12 were lost.

**Cause.** A directory that was behind a claim went on if it had the token and the claim's
[sequence number](own-directory-called-an-older-copy.md), which was taken as the sign of a discard. But every start raises that
number, and a copied volume lets the copy keep the token.

**Fix.** The discard needs evidence of its own. Either the store no longer has the claim's last frame, as after a restore by an
earlier release, or the directory had reached the claim's version when it retired the token. A retired token's name now ends in that
version. Looking at the store alone would refuse a volume that was away during a restore.

**Test.** `test_an_older_copy_gains_no_right_to_a_store_by_starting_often` fails without the fix, with a current token and with a
retired one.

**Cost.** A name that no release has written yet grows by one field. A volume that was away while an earlier release restored its
directory to a lower version needs its `owner` deleted, since that directory looks just like the copy. A copy that has started often
still passes if the real store is damaged too, so that it has a gap or lacks the claim's last frame.

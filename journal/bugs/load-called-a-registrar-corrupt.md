# A load called a ledger with a registrar corrupt

A model-labelled review followed the set-up guide, which names a registrar, and then ran `load`. It exited as `corrupt`.

`load` took every outcome from `duplicate` on for a broken promise. The settlement rules added `unauthorized` after those, and an unsigned
opening with a balance rightly ends so. It now exits as `denied`, and says what it needs.

Test: `test_a_load_says_that_it_cannot_mint_under_a_registrar`.

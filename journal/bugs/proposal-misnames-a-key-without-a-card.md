# A proposal could remove one key under another member's name

**Found by** a model-labelled review, before any release had it.

**How it showed.** By reading. A hand-edited proposal showed `removes v3` beside the key of a validator whose card the signer lacked.

**Cause.** A key with no known name could be called anything.

**Fix.** It cannot be removed under a name that another member has.

**Test.** `test_operators_replace_a_leaked_key_and_the_thief_is_shut_out`.

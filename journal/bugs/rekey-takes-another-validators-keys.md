# `members rekey` took another validator's keys

**Found by** a model-labelled review, before any release had it.

**How it showed.** Given the folder of another validator on the same machine, it installed that one's keys and deleted them there. One key then ran twice, and its owner could not restart.

**Cause.** It asked only whether the key validates.

**Fix.** It refuses a key that another name's entry or card has.

**Test.** `test_operators_replace_a_leaked_key_and_the_thief_is_shut_out`.

# Backups failed for good after a renewal

**Found by** an independent model tester of the runbooks.

**How it showed.** Once its nodes had run `renew` or `move`, a backup machine reached none, though `get` did.

**Cause.** The channels that copy data were opened once, before any card was sought.

**Fix.** A call that cannot connect, or gets no answer, seeks the node's card, and is sent again if that is new.

**Test.** `test_a_backup_machine_follows_a_renewal_and_a_move`.

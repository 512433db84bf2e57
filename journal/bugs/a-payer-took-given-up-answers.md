# A payer took given-up answers

**Found by** an independent model tester of the clients.

**How it showed.** A Python client paid, and the ledger went back and stayed idle. The client's fresh read followed it. At the next failover, to a follower
that had been cut off, it returned the lost balance, transaction and block.

**Cause.** A quorum's word let a read from before the client's own payment pass, but only a client that had merely read went on to learn the new era.

**Fix.** It learns the era in both cases.

**Test.** `test_a_payer_that_follows_an_idle_ledger_back_refuses_what_was_given_up`.

**Cost.** One more round of the validators, after going back.

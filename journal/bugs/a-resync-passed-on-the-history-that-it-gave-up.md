# A resync passed on the history that it gave up

**Found by** CI, in one run of three.

**How it showed.** A validator had halted as `contradicted`, and was resynced. Two sound validators then halted too, and the ledger stopped.

**Cause.** The resync lifts the halt before the stores are discarded. In that moment the node answered its peers' requests for the later versions of its dead history.

**Fix.** A node shares nothing while it discards a contradicted history.

**Test.** `test_the_ledger_goes_on_after_a_resync`, whose second case slows the discard.

**Cost.** None.

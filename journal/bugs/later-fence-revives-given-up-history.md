# A later fence brought a given-up history back

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** A validator at 15 missed going back to 3, returned and halted. Permits at 20 then gave nothing up. After a
further loss, with a backup of the new 8, `cluster permit` asked for 15. Clearing the halt made that history the ledger again.

**Cause.** Only the latest fence was kept, and one at 20 does not void 15.

**Fix.** A node keeps a fence that voids its own commit point. One that a later era contradicts makes itself such a fence. Its peers
and `permit` count no commit point that its holder's fence voids. No permit is given below the latest fence in a node's files.

Applying every known fence to every node was rejected. An operator may go back to a history that was given up, and one stale node
would then void it everywhere.

**Test.** `test_a_later_fence_revives_no_given_up_history` and `test_no_permit_is_given_below_a_fence` in
`tests/e2e/test_repeated_revivals.py`.

**Cost.** Until its resync such a node passes on no later fence, as if it were stopped. If the network goes back to its history, it
needs a resync or a restore all the same. The fence that a node makes itself lies just below its commit point, so a message may
name that version in place of the one that the network went on from.

# A removed validator could read again

**Found by** independent model testers of links and of the core.

**How it showed.** Its key read balances at a node that had restarted while no stub ran. A node that was halted or full during the change never shut it out.

**Cause.** A node links to leavers until it knows that their change was acknowledged, since they may hold its only copies. They had a member's right to read meanwhile, and a restart forgot the acknowledgement.

**Fix.** A leaver has a link and no calls. A node that starts with both the change and its handover needs no leaver. One that lacks the change keeps the link, and holds nothing from after it.

**Test.** `test_a_restart_with_no_stub_readmits_no_removed_validator` and `test_a_node_that_cannot_reach_a_change_denies_its_leaver`.

**Cost.** None.

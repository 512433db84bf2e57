# A permit that the node could not read was ignored in silence

**Found by.** An independent model tester of users' reports.

**How it showed.** Root gave permits under umask 027 to validators that ran as their own user. The network
stayed stopped, and status still said to give a permit.

**Cause.** The node dropped the errors of its looks for a permit.

**Fix.** It logs the first, and shows it in its status for as long as it lasts.

**Test.** `Permits.OneThatCannotBeReadIsNamed` in the simulation.

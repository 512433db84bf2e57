# The Python client called a node that denied it down

**Found by** an independent model tester of the operator's tools, in the command of the same name.

**How it showed.** With an identity that the nodes do not list, `status()` gave `down` for every node, though all were serving.

**Cause.** It took any error for no answer.

**Fix.** A denial gives the state `denied`.

**Test.** `test_refused_requests_say_why_and_use_no_number`.

**Cost.** None.

# `permit` ignored the directory that it wrote into

**Found by.** An independent model tester of the operator's tools.

**How it showed.** A stopped validator that held version 20 took a permit for 10. The others went on from 10,
and it halted as contradicted.

**Cause.** `permit` asked only running members.

**Fix.** It reads its own node's stores and vote log, and those of the other members of a cluster directory.
`--without` never leaves out the node that takes the permit.

**Test.** `test_stopped_members_are_read_and_none_can_be_left_out_of_its_own_permit` in
`tests/e2e/test_permits.py`.

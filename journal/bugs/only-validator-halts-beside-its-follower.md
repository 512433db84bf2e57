# The only validator halted beside its follower

**Found by** an independent model tester of disks and repair.

**How it showed.** The validator of a one-validator ledger started with a file lost, and halted as `damaged`, though its
running follower held everything.

**Cause.** Only followers that had already spoken to the process counted as peers.

**Fix.** A validator that knows of nobody else asks the followers that are listed.

**Test.** `test_the_only_validator_mends_from_its_follower` in `tests/e2e/test_mending.py`.

**Cost.** With its followers down, such a validator waits for them where it used to halt.

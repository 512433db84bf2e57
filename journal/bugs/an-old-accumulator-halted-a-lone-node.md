# An old accumulator halted a lone node

**Found by** an independent model tester of the engine's files.

**How it showed.** The `accumulator` folder of the only validator was put back to a copy from below the horizon. The node halted, saying that only peers could replace it, though it had every record.

**Cause.** A repair makes every frame once without storing it, to see that it can. Each needs the one before, which `FrameSource` remembered only if it had come from the logs. The first came from a sealed file.

**Fix.** It remembers every frame of the accumulator that it gives out.

**Test.** `test_a_lone_node_mends_a_copy_from_below_its_horizon` in `tests/e2e/test_old_store_copies.py`.

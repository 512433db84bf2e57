# One bad block stopped the ledger for good

**Found by** a model's study that patched the stub to lie.

**How it showed.** One transaction that did not decode halted every validator, and again after `halt clear` under honest stubs. One tick of 2^64−1 was certified, after which every signature had expired.

**Cause.** Validators logged whatever the stub ordered, and each new term inherited it.

**Fix.** Rule A14. [The decision](../decisions/checking-blocks.md) has the options.

**Tests.** `tests/sim/lying_stub_test.cc`, `BlockCheck` and `RefusalModel`.

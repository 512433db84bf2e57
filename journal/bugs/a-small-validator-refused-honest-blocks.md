# A validator with little memory refused honest blocks

**Found by** a model tester of [the checks on blocks](../decisions/checking-blocks.md), before any release had them.

**How it showed.** The genesis named no `least_memory`. Three validators had 256 MiB, and the other members 512 MiB. With one of the three down, one large submission stalled the ledger until it returned. Release 0.4.1 committed that block.

**Cause.** Under such a genesis a small member lowers its limit to its own memory, which is meant for its own clients. The check on blocks used that limit too.

**Fix.** Blocks are checked against the network's limit.

**Test.** `test_a_small_validator_takes_what_such_a_genesis_allows_others`.

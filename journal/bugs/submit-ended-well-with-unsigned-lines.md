# `submit` ended well though lines could still run

**Found by** a model that tried the product as a bank.

**How it showed.** A half-signed or expired file printed `unsigned` for its payments, and exited 0. With `--sign` the same file exited as `denied`.

**Cause.** The earlier fix for unsigned lines applied only to runs that had keys.

**Fix.** One rule for every run, `--as-blocks` included: if a line is `unsigned`, and no later copy of it ran, the exit is `denied`. All lines are still sent and printed.
The first fix failed a run for `out_of_order` too, which also leaves a number free. That was taken back, and it now gets a note: it is a recorded failure behind which no signed copy waits, and programs give one such file to both `replay` and `submit --as-blocks`.
The Python and Go clients were read for the same fault. Neither ends a submission well with such an outcome.

**Test.** `test_a_run_without_keys_ends_well_only_if_every_outcome_is_final`.

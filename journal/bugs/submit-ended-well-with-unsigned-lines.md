# `submit` ended well though lines could still run

**Found by** a model that tried the product as a bank.

**How it showed.** A half-signed or expired file printed `unsigned` for its payments, and exited 0. With `--sign` the same file exited as `denied`.

**Cause.** The earlier fix for unsigned lines applied only to runs that had keys. `out_of_order` leaves a number free in the same way, and exited 0 too: running the same file again could then pay that line.

**Fix.** One rule for every run, `--as-blocks` included: if a line used no number and is no duplicate, and no later copy of it ran, the exit is `denied` or `invalid`. All lines are still sent and printed.
The Python and Go clients were read for the same fault. Neither ends a submission well with such an outcome.

**Test.** `test_a_run_without_keys_ends_well_only_if_every_outcome_is_final`.

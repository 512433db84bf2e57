# A halt that the data directory refused was forgotten

**How it showed.** A node whose volume had turned read-only, or hung, stayed `halting`. After a restart it served again, and the evidence was gone.

**Cause.** The record had one place, on the volume that is most likely to be failing when a node halts.

**Fix.** [A second place](../decisions/halt-record.md#a-second-place), beside the node's key.

**Test.** `Halt.OneThatTheDataDirectoryDidNotTakeOutlastsARestart`, and `test_a_halt_that_the_data_directory_refuses_outlasts_a_power_cut`.

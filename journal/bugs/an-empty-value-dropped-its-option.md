# An empty value dropped its option

**Found by** an independent model tester of edge cases.

**How it showed.** `--client ""` ran a file under its default name, `--genesis ""` checked a backup only against itself, and `--save ""` saved
nothing and exited 0. `--client= --as-blocks` ran the file under the name `--as-blocks`. `load --seconds nan` exited 0, and the right
`--state-root` in upper case was a `mismatch`.

**Cause.** Commands take an empty string for "not given". The parser takes the next argument after `--name=`, and its ranges pass NaN.
The root was compared as text.

**Fix.** The one place that declares options refuses an empty value, a value that is another option of the command, and NaN. The root is parsed.

**Test.** `test_option_values.py`, which tries every option in the help, and `test_a_state_root_is_read_as_hex`.

**Cost.** A script that passed an empty value on purpose must leave the option out.

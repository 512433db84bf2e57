# A proof did not show whose account it was

**Found by.** An independent model tester of the clients.

**How it showed.** `verify-proof` printed the same name for two accounts that differed after 80 bytes.

**Cause.** It quoted the name as error messages do.

**Fix.** It prints the whole name. Text output also escapes the characters that steer a terminal, reorder text
or show as nothing.

**Test.** `test_a_proof_shows_the_whole_name_and_nothing_that_steers_a_terminal` in
`tests/e2e/test_command_output.py`.

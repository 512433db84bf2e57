# A file paid again after an upgrade

**Found by.** An independent model tester of the stated limits.

**How it showed.** A file that 0.2.0 had run was paid again by 0.3.0, with exit 0.

**Cause.** The default client name changed from the hash of the file's bytes to the hash of its transactions.

**Fix.** `submit` reads the last sequence of both names, and goes on under the one that has got further. The old
name can be found only from the same bytes, as it always could.

**Test.** `test_a_file_goes_on_under_the_name_that_an_earlier_release_gave_it` in
`tests/e2e/test_command_output.py`.

**Cost.** A second hash of the input.

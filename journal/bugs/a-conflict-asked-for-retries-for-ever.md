# A file in conflict asked for retries for ever

**Found by** an independent model tester of the fix that keeps a refused file in doubt.

**How it showed.** A file had a line whose own number was used for other content, and a later line with no number. Every run exited as
`unavailable`, where 0.3.1 said `mismatch`. A longer file under a used `--client` name did the same.

**Cause.** Any `mismatch` became `unavailable` while a number of the file's name was free. But `unavailable` tells a script to retry.

**Fix.** A conflict of a line's own number is `mismatch` again: the other lines keep their numbers, so sending them again is safe. Under the default
name, correcting the line would renumber them, so the message gives the `--client` that keeps them. A conflict under the file's name, with
numbers free, exits as `unsettled`, which is final and says that an earlier run may yet pay.

**Options that lost.** `mismatch` for both would hide the doubt again. Using the free numbers up would wreck the rerun of the name's own file. Sending a
first transaction alone would rule out the doubt only for a conflict at number 1, and split every file.

**Test.** `test_a_conflict_of_an_own_number_is_final_and_the_file_can_be_corrected`, and `test_a_file_in_conflict_is_in_doubt_while_an_earlier_run_can_pay_it`.

**Cost.** One more exit code.

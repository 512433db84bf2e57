# A shorter given-up history stops blank validators

**Found by.** An independent model tester of the changes to permits and fences.

**How it showed.** The network went back from 6 to 3 without one validator, and on to 9. The others lost their disks, and one
was restored to 9. Two blank ones copied the old 4 to 6 before it started, and then never served.

**Cause.** A backup carries no fence. The one that its commit point stands for voids only what is above 9.

**Still open.** No fix was tried. A backup would have to carry the fence, which changes its format.

**Test.** `test_a_shorter_given_up_history_misleads_no_blank_validator` in `tests/e2e/test_given_up_history.py` is expected to fail.

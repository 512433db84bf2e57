# Terms were used twice after permits

**Found by.** An independent model tester of agreement.

**How it showed.** A follower outlived the validators and stubs, and remembered term 17. The revived network
committed in term 3, so the follower ignored its bulletins and passed on no submission.

**Cause.** Blank validators began again from the term of the last certificate.

**Fix.** A permit names a new era of terms, from the clock, and past every term that the nodes it asked
remember. The validator that uses it moves there, and healing spreads the term.

**Test.** `test_a_follower_that_remembers_later_terms_hears_the_revived_network` in
`tests/e2e/test_permits.py`.

Taking the followers' terms alone would miss one that is switched off, and a stub. **Cost.** Terms become
large numbers after a permit.

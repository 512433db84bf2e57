# Chaos records lacked the gauges of healing

**Found by** a model developer, while it judged an earlier change to the check of healing.

**How it showed.** It did not. The checker's rules on unhealed and blank validators passed every real record, and caught every planted violation.

**Cause.** Those rules read the gauges `healed` and `blank`, and the recorder cleared all gauges to save space. Only planted statuses had them.

**Fix.** The recorder keeps both. The runs still pass.

**A failed attempt.** With real statuses to judge, the rule that an unhealed validator answers nothing was put back for one that is entering an epoch. It failed at once, and
it is the rule that is wrong. Such a validator answers as a follower does: it does not count itself in a fresh read's quorum, and the check `fresh` covers its answers. It still may not vote.

**Test.** The chaos test of every fault requires that its record has statuses of unhealed validators.

**Cost.** Two numbers in each recorded status.

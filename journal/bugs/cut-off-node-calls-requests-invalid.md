# A cut-off node called valid requests invalid

**Found by** an independent model tester of the API.

**How it showed.** A node that had missed the switch to settlement rules refused their operations as `invalid`.

**Cause.** It judged by its own commit point.

**Fix.** It makes a fresh read before that refusal, and answers `not_ready` if it cannot.

**Test.** `test_rules_at_a_cut_off_node.py`.

# `submit --sign` exited 0 with lines unsigned

**Found by** an independent model tester of settlement, and one of the clients.

**How it showed.** With a wrong key on numbered lines, a key replaced partway, or a repeated line, some lines were `unsigned` and the exit was 0.

**Cause.** The keys were checked once, for one name. A repeated line began a batch, so its cover failed as a duplicate, and took the new lines with it.

**Fix.** The keys are checked for each prefix before its first line is sent. Repeated lines get a cover of their own. A line that the run's own cover leaves unsigned ends it with an error. A tester of the fix found that the file's own expired cover still exited 0, which is now `denied`.

**Test.** `test_signing_submit.py`.

# A key in a linked folder loses its pin at a deployment

**Found by** an independent model tester of recent fixes.

**How it showed.** The pin goes with the old folder, so an old data directory can take back a payment.

**Cause.** Only the last part of the key's path is tested for a link.

**Fix.** None has been tried. It is a known issue.

**Test.** `test_linked_key_folder.py`, which is expected to fail.

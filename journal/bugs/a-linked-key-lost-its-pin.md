# A linked key lost its pin

**Found by** an independent model tester of operators' reports.

**How it showed.** `signing.key` was a link into a folder of secrets that each deployment wrote afresh. The pins went with that folder, and old data directories then replaced an acknowledged payment, with no permit.

**Cause.** Paths are resolved as they are read, and `.pin` was added to the result.

**Fix.** The pin, and so the saved cards and any halt record, are beside the link. Those that an earlier release left beside the target count until the member's next start, which moves them.
Refusing such a key was the other choice, but it would have stopped those validators at the upgrade.

**Cost.** If the link's folder is read-only, the member must now be given `keys.pin`.

**Tests.** The first two of `tests/e2e/test_pin_places.py`.

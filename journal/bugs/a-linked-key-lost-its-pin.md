# A linked key lost its pin

**Found by** an independent model tester of operators' reports.

**How it showed.** `signing.key` was a link into a folder of secrets that each deployment wrote afresh. The pins went with that folder, and old data directories then replaced an acknowledged payment, with no permit.

**Cause.** Paths are resolved as they are read, and `.pin` was added to the result.

**A failed attempt.** The first fix kept the pin beside the link, and moved it there at a start. A second independent model tester lost payments through that in two ways.
The link's folder may be the one that deployments replace. And a start that was refused beside a running 0.4.0 had already moved the pin, whose stale copy then outranked the real one. `config check` also passed a move that the start refused.

**Fix.** Nothing shows which of the two folders lasts. So `config check`, a start and a newcomer's signature refuse a validator's linked key until `keys.pin` is set, and name the present pin. Nothing is moved.

**Cost.** Such a validator needs that setting before it is upgraded. A key that is a plain file in a folder that gets replaced still cannot be noticed, and the manual says to set `keys.pin` for it. That is superseded: [it is noticed now](a-lost-pin-went-unnoticed.md).

**Test.** `test_a_linked_key_needs_a_place_for_its_pin`.

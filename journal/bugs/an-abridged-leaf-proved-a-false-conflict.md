# An abridged leaf proved a false conflict

**Found by.** Asking which bytes of an abridged leaf the state's proof covers, and then playing the false node.

**How it showed.** A transfer ran, and all three clients said that another transaction had taken its number, so its sender would have paid again. `receipt` called a refused transfer `ok`. The client needed no scope.

**Cause.** A payment's id proves its steps, place and outcome, but not its client and number. So a node could write any number on anybody's paid payment. Python's `receipt` with `scoped=True` checked nothing at all of an abridged one.

**Fix.** An abridged leaf vouches only for the very payment that was sent. It is no witness of a conflict, and no number's receipt.
Keeping the sender in the id's value would prove those too, at the cost of more bytes for each payment and a change to rules 2. That was not built.

**Test.** The two `test_an_abridged_leaf_cannot_*` in `tests/e2e/test_scopes.py`.

**Cost.** A scoped caller that truly reuses a paid payment's number is left in doubt, where it was told of the conflict.

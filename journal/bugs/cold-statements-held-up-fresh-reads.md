# Statements on a slow cold volume held up fresh reads

Only a few reads may be looking at values of unknown size at once, and a statement kept its look while it waited for the cold volume. A dozen statements thus took every look, and a proved read of a current balance waited for seconds.

On a node with a cold volume, a read that may reach below `hot_versions` now takes a second turn first, and those cover only half of the looks. No read needs more than the other half.
The cost is that such a node runs half as many statements at once.

`tests/e2e/test_slow_cold_volume.py` failed before, and `ReadRoomTest` checks the rule.

# Calls that passed a waiting stream could starve it

**Found by** a model's reading of the budget's code.

**How it showed.** Only in the test. A waiter that cannot fit until a slow client has moved may be passed. Replies that passed
it and were slow too could keep it from fitting for as long as they kept coming.

**Fix.** Once it has waited 5 s, those that pass may together hold only what it will not need.

**Test.** `BudgetTest.ThoseThatPassALongWaiterLeaveItsRoom`.

**Cost.** A large read may be `overloaded` behind such a stream, where it used to pass.

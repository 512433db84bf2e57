# A hold that may be an orphan is not used

**The problem.** 0.4.0 could open a ledger with a hold that lacks its accounts, and ending it [mints any asset](../bugs/an-orphan-hold-minted-any-asset.md). Execution cannot refuse, since ledgers that ended one keep their roots.
Three fixes tried to bar each orphan and still end each funded hold. They added two messages, an inquiry that held up the stub's queue, a thread on every validator, a scan of the oldest version and a hold on pruning.
Each had holes, and the last still [paid when nobody could tell](../bugs/a-hold-that-nobody-could-judge-was-paid.md). The wrong guess was that refusing a funded hold locks it for good. It need only wait for an operator.

**The rule.** A member knows the orphans' names from the opening file, or from its note of that file, or from a list in the genesis. Otherwise it knows nothing.
A stub orders no use of a hold that it cannot clear by name, and a node marks the same holds in exports. Neither reads any state, so the answer does not depend on what was pruned or on who is down.
Placing is refused too, since it would lock money. A ledger with no opening file, or with one that has no orphan, pays one comparison for each offer.

| Option that lost | Why |
|---|---|
| Keep the inquiry, and refuse when nobody can tell | It is the smallest change. But a funded hold would stop ending on the day that its placing was pruned, with no warning at any start, and all the parts above would stay |
| New rules that store the asset in each hold | They help only holds that are placed after a switch. The older ones need this rule all the same |
| Let the registrar's signature end a doubtful hold | A ledger may have no registrar, and a stub does not check covers |
| No list in the genesis, and an export into a new ledger as the only way out | A sound ledger that lost one file would need a new id, and every client with it |
| Bar by name and value, as before | A stub does not know a hold's present value |
| A second mark in exports, for "cannot tell" | With names alone, even a listed hold may be a funded successor. Both need the same audit, and programs that know the one mark stay safe |

**What it refuses that 0.4.1 took.** Every hold, while the ordering stub has neither the file, its note nor the list. And a funded hold that has an ended orphan's name, until the list leaves that out.
A stub that cannot sort the file now starts, and refuses holds, where it used to exit: the ledger's other work need not stop.

The list is the operators' word, and a false one can mint. They can already found any state that they like.

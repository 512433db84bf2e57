# Rules that were edited in the genesis file entered the first change

**Found by** a model-labelled review, on real processes.

**How it showed.** Operators who add `rules = 1` to an existing ledger's genesis see nothing happen. Their next change, described only as "removes v1", then switched
the rules on for good. A registrar would have come with them. With the line removed instead, the stub ordered a change that execution recorded as `invalid`, and ordered nothing more until the file was put back.

**Cause.** A change repeats the present rules. In epoch 0, commands and stubs took those from the file, and execution from the state.

**Fix.** A node refuses a first change that lowers its state's rules or drops its registrar, so no stub is offered one. `members submit` compares the file's rules with the ledger's before it sends anything,
and the other `members` commands do so if a node answers. A stub whose file alone names higher rules still refuses a good change, with the reason, which harms nothing.

We considered leaving the founders' rules out of validity, with execution taking the higher of the two. A record would then no longer say which rules hold.

**Tests.** `test_rules_that_were_edited_into_the_genesis_reach_no_change`, and `RulesInTheState.AFirstChangeCannotDropThemWhateverTheGenesisFileSays`.

# A sound stub stayed out for ten minutes

**Found by** an independent model tester of [the fix that caused it](a-stub-with-a-thin-way-in-kept-its-term.md). It was in no release.

**How it showed.** A near stub gave way over an inherited block to a distant one. Its link was mended after 10 s, but payments went on taking 600 ms and not 40.

**Cause.** A stub that has given way reports a long time for ten minutes, since an idle link hides that it is thin. But a wait for a block may be the holders' fault.

**Fix.** After giving way over a block it does so only for four times what it reports, which outlasts the standby's try.

**Test.** The end of `InheritedBlock.AStubThatIsSlowToReceiveOneGivesWayButNotForLong`. As the tester asked, `ACopyFromASlowHolderThatIsNeededOutlastsTheOtherStubsTry` now bounds its terms too.

**Cost.** A stub whose way in really is thin can get the term back after 20 s, if the other one is slow.

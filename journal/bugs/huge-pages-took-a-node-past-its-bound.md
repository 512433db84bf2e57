# Huge pages took a node past its bound

**Found by** a model tester, on the setting that Debian 12 ships: transparent huge pages `always`.

**How it showed.** A node with `--memory 256MiB` had bursts of load with quiet minutes between, and grew past its bound while it was idle.

**Cause.** jemalloc gives freed pages back one at a time. `khugepaged` then makes a huge page of any 2 MiB that still has one page in
use, which fills the rest in again. Every test machine had the setting `madvise`, where that never happens.

**Fix.** All memory now says which it wants. The heap has `thp:never`. The cache's pool asks for huge pages, which it accounts for, and
refuses them for its first region. Threads refuse them for their stacks, which Linux does by itself only since 6.7. If the environment
overrides jemalloc's setting, the process gives up huge pages altogether, since the bound matters more than their speed.

**Options that lost.** `PR_SET_THP_DISABLE` for every process is one line, but takes huge pages from the cache too. Its variant that spares
those who ask needs Linux 6.18. Stacks under 2 MiB would also do, but would override the operator's `ulimit -s`.

**Test.** `tests/e2e/test_huge_pages.py` reads the flags of the node's mappings, which does not depend on the host's setting. Nothing was run
on a host that is set to `always`.

# Reading entries passed the memory bound

**Found by** an independent model tester of the settlement rules.

**How it showed.** One statement of a very busy account took a node of 256 MiB to 297. Sixteen readers of an account that was paid by large groups took one to 290.

**Cause.** A lot of sealed changes kept the place of every write in up to 271 versions. And a page was limited by its stored bytes, though each step of a group becomes a message with a copy of the reference.

**Fix.** A lot ends with the version that brings it to 10,000 places. A page is also limited, and counted, by the entries that it yields. The same runs now peak at 45 and 171 MiB.

**Tests.** `KeyWrites.OfABusyKeyAreReadFromSealedFilesInShortLots`, which shows that a short lot loses no write but measures no memory, and `test_a_page_of_groups_is_limited_by_its_entries`.

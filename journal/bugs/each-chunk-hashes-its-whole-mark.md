# Each chunk of a sealed version hashes its whole mark

**Found by** profiling, before any release had it.

**How it shows.** A sync that outlasts its sources' logs goes on from their sealed files. A chunk of an eighth of a mark then cost twelve times as much a key as a whole mark.
Chunks are about 1 MB, so that is their size in 8 GB of 512-byte records.

**Cause.** A chunk's proof needs its siblings under the mark, and each export built its own tree to get them.

**Fix.** Exports share the parts of the tree that they have proved, in a 128th of the engine's memory and 8 MiB at most. A part is found by its place and hash, so nothing ever has to be invalidated.
Each source still hashes a mark once, so a sync from eight sources gains less than one from two.

**Test.** `StateTest.MarksGiveEveryVersionBeforeAndAfterMergingAndSpareHashing`.

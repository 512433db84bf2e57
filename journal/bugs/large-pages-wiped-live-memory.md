# With 64 KiB pages the engine wiped its own live memory

**Found by** a model's reading of the code against madvise(2). It imposed that kernel's rounding on x86-64 with a preloaded library.

**How it showed.** The block after `MakeRoom` failed as `corrupt` in four runs of four, and `replay` blamed a good file. Nothing on disk was harmed.

**Cause.** The pool gave `MADV_DONTNEED` for each free chunk of 32 KiB. The kernel rounds the length up to a page, and so zeroed the next chunk too.

**Fix.** The pool joins neighbouring free chunks, and releases only the whole pages among them, by the size that the system gives. It also
reads the size of a huge page, which on such a kernel is 32 or 512 MiB, and asks for none that is larger than its 2 MiB of slack.

**Elsewhere.** Every other `mmap`, `madvise` and `mprotect` was read. Those on stacks cover whole mappings. The guard page of a test's fiber
is rounded up, within a stack of 1 MiB. `state_benchmark` counted resident pages as 4 KiB, and now shares the program's code for that.
jemalloc refuses to start on pages larger than it was built for.

**Test.** `ChunkPool.ReleasesJustThePagesThatAreWhollyFree`, for pages of up to 256 KiB. No kernel with such pages was run.

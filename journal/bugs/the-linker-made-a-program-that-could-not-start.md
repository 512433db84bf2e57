# The linker made a program that could not start

**Found by** CI, when one test program under the address sanitizer could not list its tests.

**How it showed.** `cannot apply additional memory protection after relocation: Cannot allocate memory`, at every start of that one program.

**Cause.** Debian 12's mold, 1.10.1, puts a program's zeroed thread-local data just before its first writable segment if there is no initialised thread-local data.
It starts the range that the loader makes read-only there too. Here the segment began at 0x5fd4000, a page's first byte, and the range at 0x5fd3ffb, in a page that nothing maps.
`tallyfold` itself and every test program have that layout, so any change of size could have done the same to any of them, in about one link of a few hundred.

**Fix.** The builds link with lld, which starts the range with the segment. Turning the protection off would also have worked, at the cost of that protection.

**Test.** None can choose a program's size. The same objects, linked by lld, start, and `readelf` shows the two starting together.

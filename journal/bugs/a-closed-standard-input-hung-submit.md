# A closed standard input hung `submit`

**Found by** an independent model tester of edge cases.

**How it showed.** `submit - <&-` and `replay - <&-` never ended.

**Cause.** `main` put stand-ins on closed standard descriptors. But a shared library makes an eventfd as it is initialised, which had
already taken number 0, and the command waited to read from that.

**Fix.** The stand-ins are opened from `.preinit_array`, before any library is initialised.

**Test.** `test_a_closed_standard_input_is_an_error`.

**Cost.** None.

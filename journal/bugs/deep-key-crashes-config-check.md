# A very deep TOML key crashed the program

**Found by** an independent model tester of the embedding interface.

**How it showed.** `config check` of a key with 200,000 dotted parts ended with SIGSEGV.

**Cause.** The TOML library bounds nested values but not dotted keys, and recurses once for each part.

**Fix.** A key or value with over 8,192 dots is refused with its line before it is parsed.

**Test.** `test_a_key_of_very_many_parts_is_refused_with_its_line` in `tests/e2e/test_mending.py`.

**Cost.** None.

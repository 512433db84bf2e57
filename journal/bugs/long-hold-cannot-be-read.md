# A hold with long names could not be read

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** Reads were refused as `invalid` if its id and accounts passed 8 KiB together.

**Cause.** The bound on an encoded key allowed for two names.

**Fix.** It allows for three.

**Test.** `test_long_hold_names.py`.

# Long opening lists passed the memory bound

**Found by** independent model testers of the network and of the operator's tools.

**How it showed.** With 500,000 accounts under an indented or spaced header, members of 256 MiB reached 300. With 195 MiB of accounts, a reload took one of 512 MiB to 673.

**Cause.** A long list is parsed in slices, but was known only by its header's exact bytes. A reload read and copied the lists, which it never uses.

**First fix.** It matched more forms of the header. Dotted keys, inline tables and lists with triple quotes were still parsed whole, at twenty times their size.

**Fix.** One pass over the file follows TOML's keys and strings, and takes out each entry after the first 256 KiB, however it is written. A reload drops them there. That replaces both of the earlier searches for headers.

**Tests.** `tests/e2e/test_opening_lists.py`, and `ListScanner`, which compares the parts with the whole for 4,000 mutated documents.

# Long opening lists passed the memory bound

**Found by** independent model testers of the network and of the operator's tools.

**How it showed.** With 500,000 accounts under an indented or spaced header, members of 256 MiB reached 300. With 195 MiB of accounts, a reload took one of 512 MiB to 673.

**Cause.** A long list is parsed in slices, but was known only by its header's exact bytes. A reload read and copied the lists, which it never uses.

**Fix.** A header may be spaced or quoted as TOML allows. A reload passes over the long lists line by line.

A list that is written as dotted keys, as an inline table or with triple quotes is still parsed whole. Refusing it would stop ledgers that run today, so that is a known issue.

**Tests.** In `tests/e2e/test_opening_lists.py`, `test_a_header_may_be_spaced_and_quoted` and `test_a_reload_holds_no_long_list_again`. `test_a_list_of_dotted_keys_stays_within_the_bound` is expected to fail.

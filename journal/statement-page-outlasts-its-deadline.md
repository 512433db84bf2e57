# A statement's page outlasted its caller's deadline

**Found by** independent model testers who checked records of clients' requests, on busy machines.

**How it showed.** A sound node gave no answer within 3 s to `GetStatement` for a busy account, with a limit of 10,000.

**Cause.** A page went on for two seconds, and then finished its lot of 128 changes, whatever the caller's deadline. A lot takes
about 500 reads, one after another, so over a second on a busy disk.

**Fix.** No lot begins after a third of the caller's time. A deadline that is too short for one lot is still missed: ask for fewer changes.

**Test.** `test_a_statement_from_a_slow_disk_ends_its_page_before_the_callers_deadline`.

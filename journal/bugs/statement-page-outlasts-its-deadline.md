# A statement's page outlasted its caller's deadline

**Found by** independent model testers who checked records of clients' requests, on busy machines.

**How it showed.** A sound node gave no answer within 3 s to `GetStatement` for a busy account, with a limit of 10,000.

**Cause.** A page went on for two seconds, and then finished its lot of 128 changes, whatever the caller's deadline. A lot takes
about 500 reads, one after another, so over a second on a busy disk.

**Fix.** No lot begins after a third of the caller's time. The first lot is of 8 changes, and no later one is larger than those before
it together, so the last ends at about two thirds. A deadline that is too short for about nine changes is still missed.

**Tried first.** The same rule with lots of 128 throughout. On a disk that other work kept busy, the record's checker still
saw the deadline missed on every seed.

**Test.** `test_a_statement_from_a_slow_disk_ends_its_page_before_the_callers_deadline`. It used to try several delays until one gave a
short page of 128 changes. It now makes one call, on a disk that is thirty times slower. An independent model tester showed that this was
less strict: a node that ignored the deadline, and ended each page after 2 s, passed. A second call with the old deadline of 1.9 s fails that node.
It must also last a quarter of that deadline, since another tester's node passed with pages that ended far too soon.

**Cost.** A page of 100 changes takes five lookups, not one.

# `verify` passed `--memory` on the directory of a larger node

**Found by** an independent model tester of limits.

**How it showed.** `verify --memory 128MiB` took about 180 MiB on the directory of a node that had run with 8 GiB and was killed.

**Cause.** It replayed the logs of all 16 shards since their checkpoints, and held every changed bucket, since a reader cannot write them out.

**Fix.** `State::VerifyUnresumed` resumes, checks and drops each shard by itself. It runs fewer at once when their changes do not fit, and refuses as
`overloaded` if one alone does not.

**Test.** `test_filling_in.py::test_verify_keeps_to_its_memory_on_the_directory_of_a_larger_node`.

**Cost.** With little memory, some replay is done twice and fewer shards are checked in parallel.

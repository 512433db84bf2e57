# Commands wrote into a directory of a newer format

**Found by** an independent model tester of the operator's tools.

**How it showed.** With a marker of a later format, `config check` said that all was good, `halt clear` deleted the halt record, and
`resync --last-copy` left its request.

**Cause.** The check that all these commands share left every error of the marker to the engine, which they never open.

**Fix.** That check returns `newer_format`.

**Test.** `test_no_command_writes_into_a_directory_of_a_newer_format`.

**Cost.** None. Earlier releases' commands still write into such a directory, and the changelog says so.

# The packages lacked the Python client

**How it showed.** Both packages held the client's README, whose first command installs a folder that they did not hold.

**Cause.** `scripts/package` copied the README as one of the documents, and nothing else of the client.

**Fix.** It builds a wheel, and both packages hold that. Shipping the source would not do, since its build writes the generated
messages into its own folder, and users cannot write to `/usr/share`.

**Test.** None is automatic, since no suite builds the packages. The wheel of each was installed into a fresh environment and imported.

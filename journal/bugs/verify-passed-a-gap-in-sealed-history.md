# `verify` passed a gap in sealed history

**Found by** a model's review of the horizons, before any release.

**How it showed.** With a catalog that listed no table for some versions below the horizon, reads of them failed and `verify` found the directory whole. The test makes that catalog by hand, since no known path writes one.

**Cause.** It proved each listed file, and trusted the sealer that the list was complete.

**Fix.** It requires records and tables from the floor to the horizon.

**Test.** `WithoutLogs.ChangesNeverSkipATableThatTheCatalogLacks`, which also shows that a statement fails at such a gap and does not skip it.

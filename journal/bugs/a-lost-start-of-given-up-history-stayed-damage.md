# A lost start of given-up history stayed listed as damage

**Found by** the author of a model-made fuzzer, as a lead. Real processes of 0.4.1 confirmed it.

**How it showed.** A node went back from version 70 to 50, and then lost a snapshot that the given-up versions start from. `status` went on listing it as damage, though the node and its peer both held version 50.

**Cause.** A range that is set aside was given a start only if the catalog listed none. Lost files were fetched only for ranges that are served, and given-up history never is.

**Fix.** A start that is lost is made in the same way as one that was never written, and takes its place. A node with a window tries that at its next start, and any other within about a minute.

**Test.** `Rejoining.ALostStartOfGivenUpHistoryIsMadeAgain`.

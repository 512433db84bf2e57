# A short reply failed a fill

**Found by** a model review of the filler, before its release.

**How it showed.** Filling in ended with `that version 3 is no ancestor of this version 5`, and lost its round. A liar
could cause that at every try and never be dropped, and so could an honest source whose time ran out.

**Cause.** A range that was cut short asked once for the proof of its own end, and took the reply's proof wherever that
reply ended.

**Fix.** It asks until a reply ends there.

**Test.** `ARangeThatIsCutShortGetsItsProofFromShorterReplies` in `tests/sync/filler_test.cc`.

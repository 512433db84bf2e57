# A malformed request aborted the embedder

**Found by** an independent model tester of the embedding interface.

**How it showed.** `Export` with a prefix of over 256 bits, or `EncodeIcs23` of a proof with over 256 siblings, ended
the process.

**Cause.** Both were assertions on what a caller may have had from the network.

**Fix.** `Export` returns `kInvalid`. The encoder encodes the proof, which no verifier accepts.

**Test.** `AMalformedPrefixOrProofIsAnErrorAndNoAbort` in `src/engine/engine_test.cc`.

**Cost.** None.

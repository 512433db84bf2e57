# History below a peer's gap, or above its lost file, was never copied

**Found by** an independent model tester of joining and catching up.

**How it showed.** A follower served the last copy of versions 0 to 16 below a gap. A new member never copied them, and said that nobody held them. Nor did it copy anything from a keeper that had lost its first file of records.

**Cause.** An offer had one floor, that of the source's newest range, and took no account of lost files. The filler started only at such floors, and a node looked again only if a member's newest range reached lower than its own.

**Fix.** An offer lists the spans that the source can read. The filler takes each piece of a gap that some source offers, lowest first, and ends it where the span ends. It proves a piece against the first later version that both hold, since the source may lack the one that follows the gap. A node looks again whenever a member holds any version that it lacks.

**Test.** `Spans.APeerCopiesEachWhereverItsOwnHistoryBegins`, `Spans.ThoseOfSeveralPeersAreJoined` and `Spans.ALostFileCostsAPeerAndABackupOnlyItsOwnVersions`.

**Cost.** A copy of the state for each span. The offer's encoding changed, so the links have a new protocol name.

# Too many gaps stopped all filling in

**Found by** a model review of the filler, before its release.

**How it showed.** A source that offered one false floor after another, and gave a few versions above each, left a node
with 64 gaps. It then filled none of them, even from honest sources.

**Cause.** The engine refuses a new range at that count, the filler begins below the oldest range, and the refusal ended
its pass.

**Fix.** It goes on to the later gaps, which need no new range, and the next pass fills the rest.

**Test.** `ASourceThatMakesTooManyGapsStopsNoOtherFromFillingThem` in `tests/sync/filler_test.cc`.

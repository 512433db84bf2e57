# A stalled block was taken for a longer path

**How it showed.** A model's review suspected it, and a unit test confirmed it. After one small block took 1.5 s, the pacer kept a longer queue on full links for as long as they stayed full.

**Cause.** Any small block's crossing replaced the idle crossing. The blocks after it lowered that only to their own crossings, which included their queue.

**Fix.** A small block raises the idle crossing by an eighth of the intended queue at most. A path that really is 250 ms longer is learned in eight blocks.
The first try let the allowance grow meanwhile. That ended the small blocks early, and a longer path was then taken for a full one.

**Test.** `Pacer.OneStalledSmallBlockDoesNotLengthenTheQueue`.

# A duplicate goes before its copy is read

**Found by** a model-labelled review, before any release had it.

**How it shows.** A node had set versions aside, and came to hold them again. A file of the new copy was lost unnoticed, and the node deleted the whole one.

**Cause.** It asked only whether any damage was known.

**Fix.** It waits until the new copy is sealed, and reads back every file that those versions need (H6).

**Test.** `Ranges.WhatIsSetAsideStaysIfTheCopyThatIsHeldHasBeenLostUnnoticed`.

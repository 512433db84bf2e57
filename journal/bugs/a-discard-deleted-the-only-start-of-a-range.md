# A discard deleted the only start of a range

**Found by** an independent model tester of these fixes.

**How it showed.** A node whose opening file was gone was resynced on a full disk, and could never read its old states again. Nor could one that had lost a log and gone back.

**Cause.** The discard counted on the genesis for the state of version 0. Stores that could not open wrote no start at all, and starts were fetched only below the floor.

**Fix.** Version 0 is no exception. Recovery writes the starts from the bases just before it deletes them, with no need of a marker or a log. What is still missing is fetched wherever the range starts.

**Test.** `Discard.ItDoesNotCountOnTheGenesisForTheOpeningState`, `SetAside.StoresThatCannotOpenStillGiveTheStart`, `SetAside.WhatLiesAboveTheFloorGetsItsStartToo`.

# Records that 0.4.0 had cut counted as held

**Found by** an independent model tester of upgrades.

**How it showed.** A resync by 0.4.0 [had cut a file of records](a-resync-cut-damaged-records-to-one-version.md) to one version. After the upgrade `status` showed no damage, and counted the node as a holder. It never fetched the versions that a peer still had, and it vouched for them, so `history drop` on that peer deleted their last copy.

**Cause.** A start, the scrub and a read-back go by the files that the catalog lists. Only `verify` looked for versions that no listed file covers.

**Fix.** After each start, a hole in the records of an older or set-aside range is listed as a missing file. It is then reported and fetched as any other, in part if peers hold only its end.

**Test.** `Ranges.RecordsThatAreNotEvenListedAreReportedAndFetched`, for a hole at the start, in the middle and at the end. The tester's case now fetches what the peer holds, and shows the rest as held by nobody.

**Cost.** Such a node shows damage until it has the versions, or an operator drops their range.

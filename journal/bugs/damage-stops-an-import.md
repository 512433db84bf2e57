# One bad page keeps most of an archive from being served

**Found by** its author and a model-labelled review, before any release had it.

**How it shows.** An archive had lost a page of transactions that no peer held. Release 0.3.2 served all its other versions, but the import stopped there, and left them `unavailable`, with those of any archive within it.

**Cause.** The filler only goes upwards from a source's floor, and a range that fails is lost whole.

**Fix.** If the archive cannot mend itself, the importer finds the runs of whole records, and fills each as its own range, at the price of one copy of the state. The archive stays.

**Test.** `ArchiveImport.RecordsThatNobodyCanMendCostOnlyTheirOwnVersions`.

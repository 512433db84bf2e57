# A catalog of a million files

**The problem.** At 15,000 transfers a second, history grows by up to half a million sealed files a year. Each change to the catalog copied the whole list, checked it, and wrote it twice. The sealer makes several changes a minute.

    build/catalog_benchmark DIR 1000000

The figures are medians on a memory disk and a busy machine. The old code ran under the same driver, without pruning.

| A change to a million files | Before | Shared series | And amendments |
|---|---|---|---|
| Sealing a range: in memory | 469 ms | 1.6 ms | |
| Merging 16 files in a series of 59,000: in memory | 492 ms | 11 ms | |
| Pruning: in memory | | 1.5 ms | |
| Storing any of them | 720 ms, 338 MB | | 0.3 ms, 70 KB |

With the machine twice as busy, a merge took 24 ms and sealing 2 to 4. The goal was 10 ms, so a merge in a long series just misses it. The floor is one pass over the tags below, 4 MB, and two synced writes.

## In memory

About 130 places take a series as a span, and do arithmetic on pointers into it.

| Option | Verdict |
|---|---|
| A persistent tree of chunks | Every change is logarithmic, but no series is a span any more |
| Finished spans in catalogs of their own, hidden from the list | The scrub, retention, `verify` and the map of history all need those files |
| **An array for each series, which successors share** | Chosen. Appending claims the room after it, and pruning moves its start. Only a change in the middle copies, and only that series. The whole list becomes a view, which a dozen places had to learn |

A change names files by identity. An index by identity would itself have to be persistent, so each series has an array of 4-byte tags, which a change scans through a filter.

## On disk

| Option | Verdict |
|---|---|
| Segments cut by content, with a list of their hashes | The open ends of 49 series are megabytes, or else the directory has thousands of segments to scrub |
| A log of changes over a base | A start would replay hundreds of changes, and short-lived files stay in it |
| **A base, and the net difference from it** | Chosen. Files that are sealed and merged away cancel. A new base is due at 4,096 differences, which by estimate is every few days, and at the first change after a start |

A list of under 2,048 files is stored whole, as before. A base is marked as one, so that a node which has lost its markers and its amendment does not take it for the newest catalog. It searches its folders instead.

The sealer also built a set of all identities after each change, and searched the list for each file that it deleted. Both now use the tags. A long catalog is scrubbed less often, in proportion.

## What still grows

- **A new base** costs what every change did, and so do a start and a move of the cold folder.
- **Choosing what to do next.** `NextMerge`, `NextCold`, the statistics and the check for missing files each walk all the files, on the sealer's thread and not in a commit. The benchmark's look at the first two took 174 ms, and 62 once `NextMerge` passed over cold files at a glance. Each needs a cursor past the files that are finished.
- **Hot folders are listed** after each change. A node with a million files needs a cold volume, which is not listed.
- **The count itself.** By arithmetic nine in ten are marks: at that rate one merge makes 70 MB, and the next would pass the cap of 1 GiB. Merging up to the cap would leave about 70,000 files a year, for 78 more bytes written for each transfer. Merging them as they move to the cold volume would cost none.

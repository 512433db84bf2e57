# The simulation's inventory owed what a resync could not keep

**Found by** sweeps of the simulation, in about one seed of 600. It is a bug of the check. The suite's own seeds are fixed, so none of its runs could meet it by chance.

**How it showed.** Rule H1 said that a node could neither read nor back up some versions after a resync. There were two causes.

| Seed | What happened | Why the alarm is false | Fix |
|---|---|---|---|
| 2910, on an earlier build | A file of records was destroyed, and the node was resynced before it had mended it. The check put the file back, and found no state to start from | Only those records could prove that state, and only their own versions were lost. That a file which comes back does not help is the known issue of history without its starting state | A version is excused if a destroyed file held its records, the discard named it, and a backup that otherwise succeeds leaves it out |
| 2951 | A resync that a peer had vouched for met a full vote log, and [emptied the logs](resync-on-full-disk-never-starts.md). The discard then called them `corrupt` | The peer had just read those versions back. The check excused only a loss that the log put down to a full disk, and the node had logged no such thing | The node now logs that it empties its logs, which an operator needs too. The check then excuses the versions that the discard names |

A model reviewer found that the first excuse outlasted the versions' return. It now ends once they have been read back.

**Tests.** Seed 2951 failed before, and is now in the suite. Seed 2910 has taken another course since, so `Simulation.AResyncOwesNoStartToVersionsWhoseRecordsWereDestroyed` plays its case, and checks that the excuse was needed.

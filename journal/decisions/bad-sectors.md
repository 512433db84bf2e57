# Sectors that cannot be read

**Problem.** Every repair expected a bad sector to return wrong bytes. A real one returns EIO, and so
does a flipped bit on btrfs. Only the logs' frames handled that, so one such sector in a checkpoint,
a page file, an index or a log's label halted a validator for good.

| Option | |
|---|---|
| Treat every read error as damage (*reasoned*) | A device that has gone away, or a lack of memory, would start repairs that cut good logs |
| Return damage from each reader (*reasoned*) | A dozen readers, and those that rewrite part of a sector need the rest of the read |
| **One layer under the stores, in which a bad sector reads as noise** | Every stored byte is under a checksum, so each existing repair applies unchanged. It replaced the log's own three ways with read errors |

A sector counts as bad only if it fails twice more alone, and the device answers elsewhere both before
and after. The first version asked up to four neighbouring files. A simulation of a dead device then
counted 63 reads in 10 s where its test allows 50, so the layer now makes three probes at most.

The marker does not use the layer, because it must tell an unreadable copy from a torn one. The vote
log uses it, but counts as lost if any sector was bad: both copies of its last record may share one.

## A log file from another node

Its label and sectors are all good, so the scrub found nothing, and each repair succeeded without
changing anything. Only the chain of frames across the file's ends shows it. The scrub now checks those
seams. The marker vouches for the end of the log, so the file before the last broken seam is the stray. It is
emptied once the source has shown that it holds those versions, and is then an ordinary lost file.
Two strays in a row still cost a rebuild of that store.

# A window left a disk full of logs

**How it showed.** A disk filled with versions that were not sealed yet, and `retain_versions` was then set. The floor rose, but commits never resumed.

**Cause.** Sealing starts at the floor, so its tables did not reach the shards' bases, and no horizon could rise. A new base would have closed that gap, but it counted a log's bytes as freed only by whole segments, and each log was still in its first.

**Fix.** When the free space is less than the shards' logs take, any 256 KiB that the floor has passed counts towards a new base. After a full disk, a horizon then cuts each log where pruning has reached, as it already did for a segment larger than the configured size.

**Test.** `Retention.AWindowThatIsSetOnADiskFullOfLogsFreesIt`. The same stall was once seen with `retain_size` and blocks of 5 MiB, and that case has not been run again.

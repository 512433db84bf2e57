# Backups in a bucket

**The problem.** A model that tried the product as an operator could not get a backup off its machine. Through `rclone mount`, `create` either failed or exited 0 while the bucket
was still empty. A backup also took up to twice the room of the sealed files that it covered.

## Where the seam is

| Option | For | Against |
|---|---|---|
| A `Disk` over S3 | No change to the backup code | Sectors, drafts, renames and locks would all be pretended. That is the mount again |
| Packs with unique names, and one index that is swapped | Renames become atomic, and small files share an object | One spoiled object loses everything, the index grows for ten years, and a copy of the bucket is no folder of backups |
| **A store of whole files, with a step for beginning, finishing and giving up a backup** | The same names and bytes everywhere | Each store has its own short protocol |

The first two were not built. The folder store makes the calls that the code made before, so the sweeps of every I/O passed unchanged.

## Two jobs

The first plan was a lock object with a lease. It was dropped before it was built: a killed job makes the next one wait, and a paused one can still wake and delete a file that another job
has since relied on. With no lock, the manifest's name decides. It is written only if absent, giving up is a kind of manifest, and a job deletes only what its own manifest does not need.

Two things followed. Jobs may cut the history differently in one folder, so a reader takes the chain of files that leads furthest. Taking the first file at each step could make a whole backup seem to have a gap.
And files are sent several at once, so a resumed job fills gaps between them, where it used to go on from the last.

The first lasting failure of the store latches. Otherwise a minute of 503s would read as damage, and `create` would cut a good backup short.

## Compression

Only contents of up to 5 MiB are compressed, and a pack is cut by versions so that it stays under that. So a file's size in the listing still says whether it needs much memory, with no request
for each file, and an untrusted server cannot send a small file that unpacks to a huge one. A single larger version is stored as it is.

Folders are packed too. That made a restore on a small disk fail a test: it looked at its free space once a file, and a file now had sixteen times the versions. It looks every 256 versions again.

| zstd level, on 100 MB of history | Ratio | One busy core |
|---|---|---|
| **1** | 3.71 | 200 MB/s |
| 3 | 3.63 | 127 MB/s |
| 6 | 3.74 | 43 MB/s |

## Encryption

`create` proves the earlier files that its result rests on, and a job with only a public key cannot. There were three ways out. A shared secret key keeps the proofs, but lies on the machine whose loss the backups are for.
Wrapping each file's key a second time, for the job, fails once that machine is replaced. So the job goes by a label in the clear. A checksum alone once let a backup [rest on a swapped file](../bugs/a-backup-rested-on-a-swapped-file.md),
so the label names the file's header and name. Someone who can write to the bucket can forge a label, which only `verify --key` shows.

## Figures

MinIO on loopback, a memory disk, and four cores of a busy machine for both. Each time is of three runs. The source is a stopped node, and the backup has every version.

| | 8 million transfers in 2,124 versions, 1 million accounts | 12,500 transfers in 5,653 versions |
|---|---|---|
| The node's sealed files | 252 MiB | 1.69 MiB |
| Unpacked backup | 356 MiB in 133 files | 2.5 MiB in 48 |
| Packed backup | 93 MiB in 108 | 1.6 MiB in 20 |
| `create` to a folder, unpacked | 12.4 to 13.2 s | 0.32 to 0.44 s |
| `create` to the bucket | 12.9 to 13.5 s | 0.36 to 0.42 s |
| `rclone copy` of the unpacked folder | 1.4 to 1.5 s | 0.14 to 0.17 s |
| `verify` of the bucket | 1.0 s | 0.12 s |

The goal was 80% of a plain copy's rate, and it is missed: 11%. The bucket is not the limit, since it costs 3% more than a folder. The time goes into reading the source, which rebuilds and
proves each version's whole records to give its block. Two fifths of it is the kernel's, because `create` gives each freed page back at once.

## libcurl is loaded on demand

It brings some thirty libraries, among them LDAP, SSH and Kerberos. Linked, they would be in every validator. The endpoint has no default, so nothing is ever sent to an address that nobody named.

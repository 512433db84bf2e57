# Reads without io_uring

Docker's default seccomp profile refuses io_uring. The disk layer then read each page of a batch in
turn, and said nothing.

| Option | For | Against |
|---|---|---|
| A pool of threads | Works on any file system | A thread and a wake-up for each read in flight, and the disk has no `Runtime` to start them. Not measured |
| Linux AIO by libaio | The same shape as a ring: queue, submit, reap | Every embedder would need another library, for four system calls |
| Linux AIO by its system calls | The same, with no new dependency | Only direct reads overlap. A context counts against the host's `fs.aio-max-nr` |

I chose the third. Both interfaces sit behind `ReadQueue`, so the sharing of depth between batches is
written once. A batch that can have neither falls back to plain reads.

One thread read batches of 1,000 random 4 KiB pages of a 512 MiB file, directly. These are reads a
second: the median and range of five interleaved rounds of 2 s. The machine was busy, with a load
average of 40 to 80 on 32 cores.

| | Before | After |
|---|---|---|
| With io_uring | 59,000 (41,000 to 75,000) | 66,000 (32,000 to 86,000) |
| Refused by a seccomp filter | 7,100 (3,400 to 8,500) | 78,000 (49,000 to 94,000) |

The noise is larger than any difference between the two interfaces. The whole of `bench` was not
timed both ways.

# Where the manual contradicted itself

**Found by** an independent model reader, who compared the manual's pages, the headers and the changelog. Each place was
then settled by what the program does. Most needed only a missing condition in one of the two sentences.

| Question | The program | So |
|---|---|---|
| Does a flipped bit blank a vote log? | No, at each of seven places that were tried | The stronger promise stands |
| Does `verify` pass a bad copy of the marker? | The command exits as `corrupt`. The library reports it in its result | The stronger promise stands |
| Does a resync trust a damaged or halted peer? | No | The stronger promise stands |
| Does `--replay-limit` cost a node its history? | Only a node with a window | The stronger promise stands |
| Does the library ever end the process? | Yes | A [known issue](too-little-memory-or-no-threads.md) |

The program cannot keep the stronger of these:

- **Finishing a file under `--client` once its receipts are pruned.** The state keeps only a name's last number. To go
  on would be to skip lines that may be another file's, and so to acknowledge payments that never ran.
- **Many requests in flight under one name.** Calls that are sent together have no order on their way in.
- **A lone node never halting for a lost file.** Nobody else has the bytes.
- **A halt outlasting a restart when the directory was replaced.** The record would be written under a bare mount point.
- **The floor's own deletes in a statement.** Whether one changed anything depends on the pruned version before it.
- **A commit point that never falls.** Going back exists to lower it.

The monitor still asks for no certificate. It is off by default, and asking for one would stop every existing scraper.

**Cost.** None.

# History that nobody could read was shown as held

**Found by** an independent model tester of hosts and file systems, in 0.4.0.

**How it shows.** Both members had lost the same records, and `status` said "held by 2 of 2". Mending five sealed files raised no alert either.

**Cause.** A member announced its marker's ranges. Only a recovery's repairs were counted.

**Fix.** It announces those ranges less its lost records. `repairs_total` counts sealed files that were mended or made again.

**Test.** Each `LostSealedFile` test that fetches from a peer checks the ranges and the count.

# The coded broadcast on separate machines

## The question

The simulation says that 120 validators hold 100,000 tx/s with a p99 of 363 ms, but it charges no processor time, and its TCP is a model.
The largest real network on one machine had 24 validators at a small rate, since each needs one to three cores at the full rate.
So only more machines can say whether real TCP, TLS and disks hold 15,000 tx/s at this size, what the highest rate within 500 ms is, and
whether 39 validators can lose power and return under that load.

Fifteen validators come first, which is about the smallest network that uses shards. Then 120 of four cores each answer the question.

# Baselines and microbenchmarks.

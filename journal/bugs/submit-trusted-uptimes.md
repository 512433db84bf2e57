# `submit` reported payments that had been undone

**Found by** a model tester of [an earlier fix](submit-outlives-putting-back.md), and listed as a known issue of 0.4.1.

**How it showed.** Validators were put back with their memory between two requests, and then pruned the versions of the printed lines. The run exited 0, though 5,000 payments were gone.

**Cause.** With the proof pruned, the run went on if its last number was still used and the validators' uptimes were long enough. Neither is a proof: another history can use the same numbers, and a snapshot keeps its uptime.

**Fix.** Both guesses are deleted. A run that cannot prove its printed lines to be of the present history ends as `unavailable`. Three changes go with that:

- Only the newest version that a request touched was compared, so lines that were looked up on either side of an outage could be of two histories. Now every one is, once for each certificate.
- If a line's own version is pruned, the certificate that it was proved by stands in. Otherwise a rerun, whose first lines may lie right at the nodes' floor, would often end in doubt.
- An empty block is compared too, so that a long row of them does not leave the earlier lines behind.

**Cost.** A sound run ends in doubt if it is held up until every node has pruned the version of its last request. The same command finishes a numbered file under its default name. Under `--client` it cannot compare the pruned lines, so the error says to send the rest with their own numbers.
Beside 500 transfers a second from others, uninterrupted runs of 60,000 lines ended well with 50 versions retained, and in doubt with 4.

**Test.** `tests/e2e/test_submit_across_putting_back.py`, in which `test_so_does_one_whose_validator_is_put_back_running` was expected to fail.

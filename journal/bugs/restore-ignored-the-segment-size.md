# A restore ignored the segment size

**Found by** an independent tester of the operator's tools. A restored node with a window of 20
versions filled its volume of 150 MiB, since its logs had files of 256 MiB and retention frees only
whole files.

**Cause.** The command copied three fields of the configured options into its own, and the segment
size and the draft format were not among them.

**Fix.** It starts from the configured options, and replaces only what concerns its own process. So
a new setting reaches a restore unless someone leaves it out on purpose.

**Test.** `test_a_restored_node_has_its_configured_segment_size`.

**Cost.** None. `restore --data` reads no configuration, so it still makes files of the default
size.

# A bound folder passed for a new volume on the archive

**Found by** an independent model tester of the operator's tools. No release had it.

**How it showed.** An archive's volume failed to mount, and a sandbox bound the bare folder. A plain `resync` or `restore` went ahead, and the node built
an archive underneath. Once the volume was back, it refused its older versions as `corrupt`.

**Cause.** [Any empty mount point](a-new-archive-volume-blocks-a-discard.md) counted as a new volume.

**Fix.** One on the same device as its parent folder is away. Any other may still be a container's view of a bare folder, so it counts as new only with `--last-copy`.

**Test.** `test_a_bound_folder_is_not_taken_for_a_new_volume`.

**Cost.** Replacing an archive's volume takes `--last-copy`. A plain command says so only after its other checks have passed.

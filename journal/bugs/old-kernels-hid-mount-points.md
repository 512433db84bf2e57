# Old kernels hid mount points

**How it showed.** Before Linux 5.8, a store was rebuilt under the bare mount point of its missing volume, and `init` wrote no `storage.volume`.

**Cause.** `statx` there knows neither `STATX_ATTR_MOUNT_ROOT` nor `STATX_MNT_ID`, and "not known" was read as "no".

**Fix.** The mount's id is then read from `/proc/self/fdinfo`, and a directory is a mount point if its parent's differs. Comparing devices would miss
a bind mount. With no `/proc` either, the call is refused by name.

**Test.** `test_a_store_is_not_rebuilt_under_its_own_mount_point[old]` preloads such a `statx`.

# A key in a linked folder loses its pin at a deployment

**Found by** an independent model tester of recent fixes.

**How it showed.** The pin goes with the old folder, so an old data directory can take back a payment.

**Cause.** Only the last part of the key's path is tested for a link.

**Fix.** Every part is tested, from the configuration's own path on. Any link makes a validator need `keys.pin`, unless the data directory lies behind it too, as when a whole node is on a linked volume.
Asking only whether both paths pass the link would not do, since a release's folder often links to lasting data.

A second independent model tester entered the linked folder first, and gave a relative path. The working folder is now tested as the shell names it. Where nothing names the link, the folder looks like any other, for which the manual says to set `keys.pin`.

**Cost.** Such a validator needs that setting before it is upgraded.

**Test.** `test_linked_key_folder.py`.

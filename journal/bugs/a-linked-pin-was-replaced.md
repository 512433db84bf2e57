# A pin that was a link was replaced by its first write

**Found by** an independent model tester who checked a record of clients' requests.

**How it showed.** `signing.key.pin` was a link to a lasting volume, in a folder that each deployment made afresh. Old data directories then replaced an acknowledged payment, with no permit.

**Cause.** A pin is replaced by a rename. Only a path that `keys.pin` names is resolved first, and only if its target exists.

**Fix.** A start and `config check` refuse a pin that is still a link. Following it would silently move the files that are kept beside the pin. They also refuse a pin that is mounted by itself, which no rename can replace.

**Tests.** `test_a_pin_that_is_a_link_is_refused` and the next.

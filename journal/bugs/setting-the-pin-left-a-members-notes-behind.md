# Setting `keys.pin` left a member's other files behind

**Found by** a model's reading of the fix for [a pin beside the key](a-permit-ignored-a-pin-beside-the-key.md), and then shown on real processes.

**How it showed.** After `keys.pin` was set to another folder, `config check` passed on a follower whose only halt record was beside its key. A network whose opening file was gone voided an orphan hold, which mints.
A founder accepted a second ledger under its old id, and a stub had no handovers in its new folder.

**Cause.** Four files follow the pin's folder, and a start carried over only the pin.

**Fix.** `NAME.cards`, `NAME.holds` and `NAME.founded` are read from beside the key until the pin's folder has its own, and a start copies them there. Each names its ledger or its opening file, so another ledger's does no harm.
A halt record does not, and the node removes it once its data directory has it. So it is not carried: a start, and every command on a stopped node's files, refuses until the operator has moved it.

**Cost.** A halt that was left behind under 0.4.0 stops the next start. Changing `keys.pin` a second time still needs the files moved by hand, since nothing names the earlier folder.

**Tests.** `tests/e2e/test_pin_moves.py`. Three failed before the fix. The one of handovers failed then only for a mistake of its own.

# An exported ledger paid again

**How it showed.** A ledger was exported into a new genesis, and a client's retry was paid a second time.

**Cause.** A genesis took accounts and records, but not the clients' sequences. `submit` also assumed that no number is used at version 0.

**Fix.** `[opening.clients]`. A genesis without it has the root that it had. `submit` proves any used number that it is told of at version 0.

**Test.** `test_an_exported_ledger_keeps_its_clients_numbers`.

# A stub with a new key stopped the ledger

**How it showed.** The first stub restarted with a signing key that the validators did not list yet. Nothing committed, although a good standby was up.

**Cause.** Validators granted terms by TLS certificate, and checked bulletins by signing key. The stub won term after term, its bulletins were dropped, and validators told the standby that it was still taking one.

**Fix.** A validator answers and grants only a stub that shows the listed key, for the same ledger and validators. Both sides say so in `status`. See [the decision](../decisions/stubs-by-key.md).

A model review followed the runbook, where `keygen` also makes a new certificate. Validators then refuse the link itself, so the stub gave no reason and its gauge stayed at 0. Refused links now count too.

**Tests.** `StubLists.*`, `test_a_stub_says_which_validators_lack_its_new_certificate` and `test_a_stub_with_a_new_key_orders_only_once_it_is_listed`.

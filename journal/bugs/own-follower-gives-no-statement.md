# An auditor's own follower gave no statement

**Found by.** An independent model tester of the clients.

**How it showed.** For an identity that only a follower listed, `statement` and `receipt` exited as `denied`.

**Cause.** They asked only validators what was newest.

**Fix.** They ask followers once every validator has denied the identity. A majority's denial is not enough,
since a stranger's follower could then pass off an old version while the payer's own validator restarts.

**Test.** `test_a_follower_says_what_is_newest_only_if_every_validator_denies` in
`tests/e2e/test_client_refusals.py`.

**Cost.** While a validator is down, such an auditor needs `--node`.

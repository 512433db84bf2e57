"""What is signed for one ledger counts in no other."""

from harness import block_lines, json_lines, open_account, tallyfold
from known_issues import known_issue, promised
from test_settlement import RULES, keys, numbered, outcomes  # noqa: F401


@known_issue("Two ledgers with one id accept each other's signed payments")
def test_a_signed_batch_runs_only_in_its_own_ledger(make_cluster, keys):  # noqa: F811
    own, other = (make_cluster(*RULES, validators=1) for _ in range(2))
    mint = block_lines([numbered("/setup", 1, open_account("a", 100))])
    signing = ("--genesis", own.directory / "genesis.toml", "--key", keys["R"])
    signed = tallyfold("sign", *signing, "-", input=mint).stdout
    assert outcomes(json_lines(own.run("submit", "-", input=signed).stdout)) == ["ok", "ok"]
    other.run("submit", "-", input=signed, code=None)
    state = other.run("export").stdout
    with promised():
        assert '"account"' not in state

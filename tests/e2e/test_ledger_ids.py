"""What is signed for one ledger counts in no other."""

from harness import block_lines, json_lines, open_account, reserved_ports, tallyfold
from known_issues import known_issue, promised
from test_settlement import RULES, keys, numbered, outcomes  # noqa: F401

# ruff: noqa: F811


def runs_in_both(own, other, key):
    mint = block_lines([numbered("/setup", 1, open_account("a", 100))])
    signing = ("--genesis", own.directory / "genesis.toml", "--key", key)
    signed = tallyfold("sign", *signing, "-", input=mint).stdout
    assert outcomes(json_lines(own.run("submit", "-", input=signed).stdout)) == ["ok", "ok"]
    other.run("submit", "-", input=signed)
    return '"account"' in other.run("export").stdout


def test_each_planned_ledger_has_an_id_of_its_own(adopt, cleanup, keys, tmp_path):
    def plan(name):
        port = cleanup.enter_context(reserved_ports())
        shape = ("--hosts", "127.0.0.1", "--validators", 1, "--threads", 2, "--base-port", port)
        planned = tallyfold("cluster", "plan", "--dir", tmp_path / name, *shape, *RULES)
        cluster = adopt(planned.stdout.strip())
        cluster.up()
        return cluster

    assert not runs_in_both(plan("own"), plan("other"), keys["R"])


@known_issue("Two clusters from `cluster up` accept each other's signed payments")
def test_a_signed_batch_runs_only_in_its_own_ledger(make_cluster, keys):
    own, other = (make_cluster(*RULES, validators=1) for _ in range(2))
    ran = runs_in_both(own, other, keys["R"])
    with promised():
        assert not ran

"""What is signed for one ledger counts in no other."""

from harness import block_lines, json_lines, open_account, reserved_ports, tallyfold
from known_issues import known_issue, promised
from test_settlement import RULES, keys, numbered, outcomes  # noqa: F401

# ruff: noqa: F811


REFUSED = ["unauthorized", "unsigned"], []


def effect_elsewhere(own, other, key):
    """The outcomes in `other` of a batch that is signed for `own`, and what it leaves there."""
    mint = block_lines([numbered("/setup", 1, open_account("a", 100))])
    signing = ("--genesis", own.directory / "genesis.toml", "--key", key)
    signed = tallyfold("sign", *signing, "-", input=mint).stdout
    assert outcomes(json_lines(own.run("submit", "-", input=signed).stdout)) == ["ok", "ok"]
    receipts = json_lines(other.run("submit", "-", input=signed, code=None).stdout)
    state = json_lines(other.run("export").stdout)
    return outcomes(receipts), [line for line in state if not {"rules", "time"} & line.keys()]


def test_each_planned_ledger_has_an_id_of_its_own(adopt, cleanup, keys, tmp_path):
    def plan(name):
        port = cleanup.enter_context(reserved_ports())
        shape = ("--hosts", "127.0.0.1", "--validators", 1, "--threads", 2, "--base-port", port)
        planned = tallyfold("cluster", "plan", "--dir", tmp_path / name, *shape, *RULES)
        cluster = adopt(planned.stdout.strip())
        cluster.up()
        return cluster

    assert effect_elsewhere(plan("own"), plan("other"), keys["R"]) == REFUSED


def test_so_has_a_cluster_that_is_given_one(make_cluster, keys):
    own, other = (make_cluster(*RULES, *more, validators=1) for more in ((), ("--ledger", "other")))
    assert effect_elsewhere(own, other, keys["R"]) == REFUSED


@known_issue("Two clusters from `cluster up` accept each other's signed payments")
def test_a_signed_batch_runs_only_in_its_own_ledger(make_cluster, keys):
    own, other = (make_cluster(*RULES, validators=1) for _ in range(2))
    effect = effect_elsewhere(own, other, keys["R"])
    with promised():
        assert effect == REFUSED

"""No removal of a validator drops the last copy of some history unasked."""

from harness import DENIED, PRUNED, open_account, wait_for
from test_members import members, shown


def test_the_only_keeper_of_old_versions_is_removed_only_with_last_copy(make_cluster, tmp_path):
    cluster = make_cluster("--retain", 5, validators=2)
    config = cluster.directory / "v0/node.toml"
    cluster.stop("v0")
    config.write_text(config.read_text().replace("\nretain_versions", "\n# retain_versions"))
    cluster.start("v0")
    cluster.submit([[open_account(f"a{n}", 1)] for n in range(100)], "--as-blocks")
    read = "get", "account", "a0", "--version", 1, "--node", "v1"
    wait_for(lambda: cluster.run(*read, code=None).returncode == PRUNED, "v1 to prune")

    proposal = "--remove", "v0", tmp_path / "change.toml"
    refusal = members(cluster, "v1", "propose", *proposal, code=DENIED)
    assert "last copy of versions 1 to" in refusal.stderr
    members(cluster, "v1", "propose", "--remove", "v1", tmp_path / "harmless.toml")
    members(cluster, "v1", "propose", "--last-copy", *proposal)
    for name in ("v0", "v1"):
        members(cluster, name, "sign", "--yes", proposal[-1])
    assert "last copy" in members(cluster, "v1", "submit", proposal[-1], code=DENIED).stderr
    assert shown(cluster) == (0, ["v0", "v1"])

    # While it is down, nothing shows that it lacks what the other has pruned.
    cluster.stop("v0")
    refusal = members(cluster, "v1", "propose", *proposal[:2], tmp_path / "down.toml", code=DENIED)
    assert "last copy of versions 1 to" in refusal.stderr
    assert "last copy" in members(cluster, "v1", "submit", proposal[-1], code=DENIED).stderr
    cluster.start("v0")
    cluster.wait_until_serving()

    cluster.manage("remove", "v0", "--last-copy")
    assert shown(cluster) == (1, ["v1"])

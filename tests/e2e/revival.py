"""Steps for tests in which a network goes on by permits."""

import shutil

from harness import open_account, tallyfold, wait_for

STUBS = ("stub0", "stub1")


def empty(cluster, *names):
    for name in names:
        shutil.rmtree(cluster.directory / name / "data")
        (cluster.directory / name / "data").mkdir()


def start(cluster, *names):
    for name in names:
        cluster.start(name)


def open_one(cluster, account, *options):
    return cluster.submit([[open_account(account, 1)]], *options)[0]["version"]


def restore(cluster, backups, name, *options):
    cluster.run("restore", "--from", backups, "--node", name, "--yes", *options)


def permit(cluster, name, version, *options, **checks):
    config = cluster.directory / name / "node.toml"
    return tallyfold("permit", "--config", config, "--version", version, *options, **checks)


def wait_for_reason(cluster, name, reason):
    wait_for(lambda: reason in cluster.nodes()[name]["reason"], f"{name} to say: {reason}")

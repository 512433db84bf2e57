"""Machines that are put back begin no era, and `submit` notices all the same."""

import re
import select
import shutil
import threading
import time
from contextlib import closing

import pytest
from client_drivers import Go, Python
from harness import (
    EXISTS,
    PATIENCE_SECONDS,
    PRUNED,
    UNAVAILABLE,
    block_lines,
    json_lines,
    open_account,
    spawn,
    transfer,
    wait_for,
)
from relay import Relay
from tallyfold import Identity, Network
from test_access import edit
from test_cards import outsider
from test_sync import floor_of


@pytest.fixture
def begin(make_cluster, tmp_path, cleanup):
    """Gives a run whose first lines fill the pipe, which holds it before its second request."""

    def begin(*options, followers=0, validators=1, manner=("--as-blocks",)):
        cluster = make_cluster(*options, validators=validators, followers=followers)
        file = tmp_path / "file"
        take_image(cluster, tmp_path / "image")
        file.write_text(
            block_lines([[transfer("alice", "bob", 1)] * 5000, [open_account("last", 0)]])
        )
        target = ("--cluster", cluster.directory, "--timeout", f"{PATIENCE_SECONDS}s")
        run = spawn("submit", *manner, *target, file)
        cleanup.callback(run.kill)
        assert select.select([run.stdout], [], [], PATIENCE_SECONDS)[0]
        return cluster, run

    return begin


def take_image(cluster, image):
    cluster.submit([[open_account("alice", 5000), open_account("bob", 0)]])
    cluster.down()
    shutil.copytree(cluster.directory, image)
    cluster.up()


def put_back(cluster, image, versions_after):
    cluster.down()
    shutil.rmtree(cluster.directory)
    image.rename(cluster.directory)
    cluster.up()
    cluster.submit([[]] * versions_after, "--as-blocks")
    assert cluster.balance("bob") == 0


@pytest.mark.parametrize("versions_after", [1, 2, 5])
def test_a_run_stops_if_putting_back_gives_up_its_lines(begin, tmp_path, versions_after):
    cluster, run = begin()
    put_back(cluster, tmp_path / "image", versions_after)
    errors = run.communicate(timeout=PATIENCE_SECONDS)[1]
    assert run.returncode == UNAVAILABLE and "given up some of the" in errors


@pytest.mark.parametrize("versions_after", [1, 5])
def test_so_does_one_whose_last_request_was_under_way(make_cluster, tmp_path, versions_after):
    cluster, image = make_cluster(validators=1), tmp_path / "image"
    take_image(cluster, image)
    network, seen = Network.load(cluster.directory), outsider(cluster, tmp_path)
    keys = Identity.load(cluster.directory / "v0/tls.crt", cluster.directory / "v0/tls.key")
    turn = threading.Lock()

    def put_back_before_the_last(method, request):
        with turn:
            if method == "Submit" and request.transactions[0].HasField("open") and image.exists():
                put_back(cluster, image, versions_after)

    with closing(Relay(network.endpoints[0], network.identity, keys=keys)) as relay:
        edit(seen.directory / "genesis.toml", network.endpoints[0].address, relay.endpoint.address)
        relay.rewrite = put_back_before_the_last
        lines = block_lines([[transfer("alice", "bob", 1)], [open_account("last", 0)]])
        options = ("--as-blocks", "--timeout", f"{PATIENCE_SECONDS}s")
        done = seen.run("submit", "-", *options, input=lines, code=UNAVAILABLE)
    assert len(json_lines(done.stdout)) == 2 and "given up some of the" in done.stderr


def prune(cluster, *names):
    cluster.submit([[]] * 30, "--as-blocks")
    wait_for(lambda: all(floor_of(cluster, name) > 4 for name in names), "pruning")


@pytest.mark.parametrize("absent", [0, 1])
def test_a_run_that_retention_overtakes_ends_in_doubt_and_sends_no_more(begin, absent):
    cluster, run = begin("--retain", 4, followers=absent)
    if absent:
        cluster.stop("f0")
    prune(cluster, "v0")
    time.sleep(0.5)  # After so long a pause, the run looks before it sends.
    lines, errors = run.communicate(timeout=PATIENCE_SECONDS)
    assert (run.returncode, len(json_lines(lines))) == (UNAVAILABLE, 5000)
    assert "no node still holds the proof" in errors and cluster.balance("last") is None


def test_the_same_command_finishes_such_a_run_if_it_is_numbered(begin, tmp_path):
    cluster, run = begin("--retain", 4, manner=())
    prune(cluster, "v0")
    run.communicate(timeout=PATIENCE_SECONDS)
    assert run.returncode == UNAVAILABLE
    again = cluster.run("submit", tmp_path / "file", code=None)
    assert again.returncode in (0, EXISTS) and len(json_lines(again.stdout)) == 5001
    assert (cluster.balance("bob"), cluster.balance("last")) == (5000, 0)


def test_one_that_has_a_chosen_name_says_how_to_finish(begin, tmp_path):
    named = ("--client", "c")
    cluster, run = begin("--retain", 4, manner=named)
    prune(cluster, "v0")
    errors = run.communicate(timeout=PATIENCE_SECONDS)[1]
    assert run.returncode == UNAVAILABLE and 'their own "sequence"' in errors
    cluster.run("submit", tmp_path / "file", *named, code=PRUNED)
    cluster.submit([[open_account("last", 0) | {"client": "c", "sequence": 5001}]], code=None)
    assert (cluster.balance("bob"), cluster.balance("last")) == (5000, 0)


def test_empty_blocks_carry_the_proof_past_retention(make_cluster):
    cluster = make_cluster("--retain", 4, validators=1)
    blocks = [[open_account("first", 0)], *[[]] * 200, [open_account("last", 0)]]
    assert len(cluster.submit(blocks, "--as-blocks")) == 2


def test_a_hung_validator_does_not_hold_up_a_run_that_pruning_has_overtaken(begin, cleanup):
    cluster, run = begin("--retain", 4, validators=4, manner=("--as-blocks", "--node", "v3"))
    prune(cluster, "v0", "v1", "v2", "v3")
    cluster.pause("v0")
    cleanup.callback(cluster.resume, "v0")
    errors = run.communicate(timeout=25)[1]  # One try of a node may take longer.
    assert run.returncode == UNAVAILABLE and "no node still holds the proof" in errors


@pytest.mark.parametrize("manner", [["--as-blocks"], ["--client", "c"]])
def test_a_run_stops_though_the_versions_of_its_lost_lines_are_pruned(begin, tmp_path, manner):
    cluster, run = begin("--retain", 4, manner=manner)
    put_back(cluster, tmp_path / "image", 30)
    wait_for(lambda: floor_of(cluster, "v0") > 4, "those versions to be pruned")
    errors = run.communicate(timeout=PATIENCE_SECONDS)[1]
    assert run.returncode == UNAVAILABLE and "given up some of the" in errors


def test_so_does_one_whose_validator_is_put_back_running(
    make_cluster, adopt, base_port, tmp_path, cleanup
):
    """A copy that has run since before the payments stands in for the machine that is put back."""
    cluster, image = make_cluster("--retain", 4, validators=1), tmp_path / "image"
    take_image(cluster, image)
    for file in image.rglob("*.toml"):
        moved = re.sub(
            r"(?<=127\.0\.0\.1:)\d+",
            lambda port: str(base_port + int(port[0]) % 100),
            file.read_text(),
        )
        file.write_text(moved)
    copy = adopt(image)
    copy.up()
    prune(copy, "v0")
    network, seen = Network.load(cluster.directory), outsider(cluster, tmp_path)
    keys = Identity.load(cluster.directory / "v0/tls.crt", cluster.directory / "v0/tls.key")
    relay = Relay(network.endpoints[0], network.identity, keys=keys)
    cleanup.callback(relay.close)
    edit(seen.directory / "genesis.toml", network.endpoints[0].address, relay.endpoint.address)
    file = tmp_path / "file"
    file.write_text(block_lines([[transfer("alice", "bob", 1)] * 5000, [open_account("last", 0)]]))
    target = ("--cluster", seen.directory, "--timeout", f"{PATIENCE_SECONDS}s")
    run = spawn("submit", "--as-blocks", *target, file)
    cleanup.callback(run.kill)
    assert select.select([run.stdout], [], [], PATIENCE_SECONDS)[0]

    relay.turn_to(Network.load(image).endpoints[0], network.identity)
    run.communicate(timeout=PATIENCE_SECONDS)
    assert copy.balance("bob") == 0 and run.returncode == UNAVAILABLE


@pytest.mark.parametrize(("kind", "name"), [(Python, None), (Python, "chosen"), (Go, "chosen")])
def test_pruning_hides_no_putting_back_from_a_library(make_cluster, tmp_path, kind, name):
    cluster = make_cluster("--retain", 4, validators=1)
    take_image(cluster, tmp_path / "image")
    payment = [transfer("alice", "bob", 1)]
    with closing(kind(cluster, [])) as client:
        client.submit(payment, name, None, "")
        assert cluster.balance("bob") == 1
        put_back(cluster, tmp_path / "image", 1)
        prune(cluster, "v0")
        assert client.submit(payment, name, None, "") in ("went back", "conflict")
    assert cluster.balance("bob") == 0

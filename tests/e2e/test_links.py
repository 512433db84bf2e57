"""Members at two sites 80 ms apart, whose kernels refuse BBR unless a test says otherwise."""

import base64
import json
import random
import shutil
import socket

import pytest
from harness import open_account, tallyfold, wait_for
from long_link import LongLink
from machine import skipping_if_refused
from test_monitoring import fetch

ROUND_TRIP_SECONDS = 0.08


@pytest.fixture
def link(cleanup, request):
    assert shutil.which("ip")
    with skipping_if_refused("network namespaces"):
        made = LongLink(ROUND_TRIP_SECONDS, getattr(request, "param", "lock cubic"))
    cleanup.callback(made.close)
    return made


@pytest.fixture
def ends(link, tmp_path, adopt):
    """The stubs' site and the only validator's, each with its cluster directory."""
    stubs, validator = (site.address for site in link.sites)
    shape = ("--validators", 1, "--hosts", validator, "--stub-hosts", stubs, "--threads", 2)
    tallyfold("cluster", "plan", "--dir", tmp_path / "plan", *shape)
    ends = [(site, adopt(tmp_path / "plan" / site.address)) for site in link.sites]
    for started in [site.start(cluster.up) for site, cluster in ends]:
        started.result()
    return ends


def links_of(end, name):
    site, cluster = end
    status = json.loads(site.run(cluster.run, "status", "--node", name, "--json").stdout)
    return {peer["name"]: peer for peer in status["peers"]}


@pytest.mark.quiet
def test_a_lossy_link_is_widened_and_shown(link, ends):
    site, cluster = ends[1]
    link.loss = 0.005
    values = [random.Random(n).randbytes(1 << 18).hex().encode() for n in range(4)]
    puts = [{"key": f"k{n}", "value": base64.b64encode(v).decode()} for n, v in enumerate(values)]
    site.run(cluster.submit, [[{"write": {"puts": puts}}]])
    assert site.run(cluster.get, "record", "k3", "--prove")["value"] == puts[3]["value"]

    widest = max(links_of(ends[1], "v0").values(), key=lambda peer: peer["connections"])
    assert widest["connections"] > 2 and not widest["bbr"]
    assert widest["round_trip_seconds"] >= ROUND_TRIP_SECONDS
    assert "ROUND TRIP" in site.run(cluster.run, "status", "--node", "v0").stdout
    metrics = site.run(lambda: fetch(cluster.nodes()["v0"], "/metrics"))[1]
    for name in ("round_trip_seconds", "sent_bytes_per_second", "backlog_bytes"):
        assert f'tallyfold_link_{name}{{peer="{widest["name"]}"}}' in metrics


@pytest.mark.quiet
@pytest.mark.parametrize("link", ["cubic"], indirect=True)
@pytest.mark.parametrize(("loss", "size"), [(0.05, 12_000), (0, 1 << 18)], ids=["loss", "backlog"])
def test_a_lane_takes_up_bbr_only_once_it_needs_it(link, ends, loss, size):
    with skipping_if_refused("BBR"), socket.socket() as probe:
        probe.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"bbr")
    site, cluster = ends[1]
    luck = random.Random(1)

    def has_bbr_after_writing(size):
        put = {"key": "k", "value": base64.b64encode(luck.randbytes(size)).decode()}
        site.run(cluster.submit, [[{"write": {"puts": [put]}}]])
        assert site.run(cluster.get, "record", "k", "--prove")["value"] == put["value"]
        return any(peer.get("bbr") for peer in links_of(ends[1], "v0").values())

    assert not has_bbr_after_writing(1 << 10)
    link.loss = loss
    wait_for(lambda: has_bbr_after_writing(size), "the lane to take up BBR")


@pytest.mark.quiet
def test_a_block_that_is_long_in_crossing_a_thin_link_commits(link, ends):
    site, cluster = ends[1]
    site.run(cluster.submit, [[open_account("before", 1)]])
    link.bytes_per_second = 50_000
    put = {"key": "k", "value": base64.b64encode(random.Random(1).randbytes(400_000)).decode()}
    (receipt,) = site.run(cluster.submit, [[{"write": {"puts": [put]}}]])
    assert receipt["version"] == 2


def test_a_link_that_is_cut_is_given_up_and_dialled_afresh(link, ends):
    site, cluster = ends[1]
    site.run(cluster.submit, [[open_account("before", 1)]])
    link.loss = 1
    # Both the link and a new dial have been given up, so no back-off of TCP's outlives the cut.
    wait_for(lambda: "timed out" in links_of(ends[0], "stub0")["v0"]["problem"], "a dial to fail")
    link.loss = 0
    site.run(cluster.submit, [[open_account("after", 1)]])

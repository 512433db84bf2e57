"""What an operator sees: `status`, the HTTP port, and the status page in a real browser."""

import http.client
import json
import os
import re
import shutil
import subprocess

from harness import PATIENCE_SECONDS, ROOT, finish_load, transfer, wait_for
from test_sync import data_of, status_of
from test_volumes import add_below, mount  # noqa: F401


def fetch(node, path):
    connection = http.client.HTTPConnection(node["monitor"])
    connection.request("GET", path)
    response = connection.getresponse()
    return response.status, response.read().decode()


def render(node, profile):
    """The page's elements, after its script has run."""
    quiet = ["--disable-background-networking", "--disable-component-update", "--disable-sync"]
    flags = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", *quiet]
    if os.geteuid() == 0:
        flags.append("--no-sandbox")
    command = ["chromium", *flags, f"--user-data-dir={profile}", "--virtual-time-budget=2500"]
    command += ["--dump-dom", "http://" + node["monitor"]]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_SECONDS).stdout


def test_a_halted_node_is_live_and_not_ready_and_says_why(make_cluster, tmp_path):
    ledger = "<img src=x>"
    cluster = make_cluster("--allow-faults", "--ledger", ledger, "--accounts", 2)
    cluster.fault("v1", "execute-wrongly")
    cluster.submit([[transfer("n0000000000", "n0000000001", 5)]])
    cluster.wait_for_state("v1", "halted")
    wait_for(lambda: cluster.nodes()["v0"]["version"] == 1, "v0 to commit")
    serving, halted = cluster.nodes()["v0"], cluster.nodes()["v1"]

    assert [fetch(serving, path)[0] for path in ("/livez", "/readyz")] == [200, 200]
    assert [fetch(halted, path)[0] for path in ("/livez", "/readyz")] == [200, 503]
    assert "tallyfold_halt_info{reason=" in fetch(halted, "/metrics")[1]
    assert "halted: " in cluster.run("status", "--node", "v1").stdout
    assert re.search(r"^v1 +halted +0 ", cluster.run("status").stdout, re.MULTILINE)
    compared = cluster.run("diff", "--data", halted["data_dir"], "--node", "v0").stdout
    assert "the same up to version 0" in compared and "gives the same results" in compared

    page = render(serving, tmp_path / "profile")
    assert 'class="good">serving<' in page and page.count(">committed<") == 22
    assert "&lt;img src=x&gt;" in page and ledger not in page
    assert 'class="bad">halted<' in render(halted, tmp_path / "profile")


def test_a_halt_whose_record_hangs_is_plain_to_see(make_cluster):
    cluster = make_cluster("--allow-faults", "--accounts", 2)
    cluster.fault("v1", "hold path=/halted")
    cluster.fault("v1", "execute-wrongly")
    cluster.submit([[transfer("n0000000000", "n0000000001", 5)]])
    cluster.wait_for_state("v1", "halting")
    metrics = fetch(cluster.nodes()["v1"], "/metrics")[1]
    assert 'tallyfold_state{state="halting"} 1' in metrics and "tallyfold_halt_info{" in metrics
    assert "not durable yet" in cluster.run("status", "--node", "v1").stdout
    cluster.fault("v1", "release")
    cluster.wait_for_state("v1", "halted")


def test_status_shows_the_volume_that_will_fill_first(mount, make_cluster, tmp_path):  # noqa: F811
    volume = tmp_path / "volume"
    volume.mkdir()
    mount("-t", "tmpfs", "-o", "size=64m", "none", volume)
    cluster = make_cluster(validators=1)
    cluster.stop("v0")
    shutil.move(data_of(cluster, "v0") / "events", volume)
    add_below(cluster.directory / "v0/node.toml", r"\[storage.paths\]", f'events = "{volume}"')
    cluster.start("v0")
    cluster.converge()
    volumes = {each["folder"]: each for each in status_of(cluster, "v0")["volumes"]}
    assert int(volumes[str(volume)]["free_bytes"]) <= 64 << 20
    assert f"MiB free in {volume}" in cluster.run("status", "--node", "v0").stdout


def test_status_names_a_write_that_hangs_in_the_background(make_cluster):
    cluster = make_cluster("--allow-faults", "--accounts", 2, validators=1)
    cluster.stop("v0")
    add_below(cluster.directory / "v0/node.toml", "data_dir =", 'seal_interval = "100ms"')
    cluster.start("v0")
    cluster.wait_until_serving()
    cluster.fault("v0", "hold path=.sealed op=write")
    cluster.submit([[transfer("n0000000000", "n0000000001", 5)]])

    def says_so():
        return re.search(r"a write of \S+\.sealed\S* has not ended", cluster.run("status").stdout)

    wait_for(says_so, "status to name the write")
    metrics = fetch(cluster.nodes()["v0"], "/metrics")[1]
    assert max(map(float, re.findall(r"oldest_call_seconds{.*} (.*)", metrics))) >= 5
    cluster.fault("v0", "release")
    wait_for(lambda: not says_so(), "the write to end")


def test_the_stub_says_how_many_more_validators_may_fail(cluster):
    def has(spare, silent):
        metrics = "".join(fetch(stub, "/metrics")[1] for stub in cluster.status()["stubs"])
        lines = f"tallyfold_spare_validators {spare}", f"tallyfold_silent_validators {silent}"
        return set(lines) <= set(metrics.splitlines())

    wait_for(lambda: has(1, 0), "all to be heard")
    cluster.kill("v3")
    wait_for(lambda: has(0, 1), "one to be missed")


def test_the_alerts_and_the_dashboard_use_metrics_that_exist(make_cluster):
    cluster = make_cluster("--accounts", 100)
    load = cluster.start_load("--rate", 500)
    wait_for(lambda: cluster.nodes()["v0"]["version"] > 3, "some commits")
    finish_load(load)
    version = cluster.converge()["version"]
    metrics = fetch(cluster.nodes()["v0"], "/metrics")[1]
    assert f"\ntallyfold_committed_version {version}\n" in metrics
    assert metrics.count("\ntallyfold_store_synced_version{") == 22
    assert json.loads(cluster.run("status", "--node", "v0", "--json").stdout)["state"] == "serving"

    files = "".join(
        (ROOT / "deploy" / name).read_text() for name in ("alerts.yml", "dashboard.json")
    )
    metrics += "".join(fetch(stub, "/metrics")[1] for stub in cluster.status()["stubs"])
    only_at_times = {
        "tallyfold_halt_info",
        "tallyfold_sync_progress_ratio",
        "tallyfold_spare_validators",
        "tallyfold_silent_validators",
        "tallyfold_listed_certificate_expiry_timestamp_seconds",
    }
    used = set(re.findall(r"tallyfold_\w+", files)) - only_at_times
    assert used <= set(re.findall(r"^tallyfold_\w+", metrics, re.MULTILINE))

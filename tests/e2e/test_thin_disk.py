"""The thin disk, and the run at full size, made small. Nothing here depends on how fast it runs."""

import subprocess
import sys
from pathlib import Path

from harness import BINARY, MISMATCH, NEWER_FORMAT, PATIENCE_SECONDS, json_lines, tallyfold

FULL_SIZE = Path(__file__).parents[2] / "bench/full_size.py"
STATE = ("--accounts", 1000, "--records", 20_000, "--name-digits", 16)


def contents(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_a_thin_node_is_loaded_synced_from_and_struck(tmp_path, base_port, adopt):
    directory = adopt(tmp_path / "cluster").directory
    options = ["--program", BINARY, "--dir", directory, "--base-port", base_port, "--keep"]
    options += ["--records", 100_000, "--accounts", 1000, "--memory", "512MiB"]
    options += ["--rate", 500, "--seconds", 0.2, "--patience", PATIENCE_SECONDS]
    # So small a state is all in memory, and only the scrub would meet a bad page.
    options += ["--skip", "bad_pages"]
    done = subprocess.run(
        [sys.executable, FULL_SIZE, *map(str, options)], capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr

    label, *lines = json_lines(done.stdout)
    steps = {line["step"]: line for line in lines}
    assert "no device's latency" in label["caveat"]
    assert steps["found"]["keys"] == 101_001
    assert steps["compare_roots"]["version"] > 0
    for step, node in (("found", "v0"), ("sync", "f0")):
        assert steps[step]["disk_bytes"] > 100_000 * 512
        bases = list(directory.glob(f"{node}/data/state_*/base_0*"))
        assert len(bases) == 16
        assert sum(base.stat().st_size for base in bases) < 100_000 * 10


def test_a_directory_opens_only_on_the_kind_of_disk_that_wrote_it(make_cluster):
    thin = make_cluster("--thin", *STATE, validators=1)
    plain = make_cluster(*STATE, validators=1)
    root = plain.nodes()["v0"]["state_root"]
    assert thin.nodes()["v0"]["state_root"] == root
    for cluster in (thin, plain):
        cluster.down()
    data = [cluster.directory / "v0/data" for cluster in (thin, plain)]
    before = list(map(contents, data))

    for command in (
        ("node", "--config", thin.directory / "v0/node.toml"),
        ("verify", "--data", data[0]),
        ("inspect", "--data", data[0]),
    ):
        assert "--thin-disk" in tallyfold(*command, code=NEWER_FORMAT).stderr
    option = ("--thin-disk", thin.directory / "thin-index")
    refusal = tallyfold("node", plain.directory / "v0/node.toml", *option, code=MISMATCH)
    assert "not written through a thin disk" in refusal.stderr
    assert "needs a new directory" in plain.manage("up", "--thin", code=MISMATCH).stderr

    assert list(map(contents, data)) == before
    for cluster in (thin, plain):
        cluster.up()
        assert cluster.nodes()["v0"]["state_root"] == root

"""The whole versions that a resync sets aside around damage can be backed up."""

from harness import tallyfold, wait_for
from test_freeing_space import rewrite_records
from test_history import lose_landmarks
from test_keeping_history import set_aside
from test_mending import segments
from test_sync import data_of, floor_of
from test_volumes import add_below


def test_what_is_set_aside_around_damage_can_be_backed_up(make_cluster, tmp_path):
    cluster = make_cluster(validators=1, followers=1)
    data = data_of(cluster, "f0")
    cluster.stop("f0")
    add_below(cluster.directory / "f0/node.toml", "data_dir =", 'seal_interval = "1h"')
    cluster.start("f0")
    rewrite_records(cluster, 150, 64, 30)
    cluster.converge()
    cluster.stop("f0")
    rewrite_records(cluster, 50, 64, 30)
    cluster.stop("v0")
    add_below(cluster.directory / "v0/node.toml", "data_dir =", "retain_versions = 20")
    cluster.start("v0")
    wait_for(lambda: (floor_of(cluster, "v0") or 0) > 160, "v0 to prune")
    lose_landmarks(cluster, "v0")
    log = segments(cluster, "f0", "transactions")[0]
    content = bytearray(log.read_bytes())
    content[int(len(content.rstrip(b"\0")) * 0.3)] ^= 1
    log.write_bytes(content)
    cluster.run("resync", "--node", "f0", "--yes", "--last-copy")
    cluster.start("f0")
    cluster.converge()
    cluster.stop("f0")

    spans = set_aside(data)
    assert spans
    refusals = []
    for first, last in spans:
        words = (
            "--data",
            data,
            "--set-aside",
            last,
            "--since",
            first and first + 1,
            "--to",
            tmp_path / str(last),
        )
        made = tallyfold("backup", "create", *words, code=None)
        if made.returncode == 0:
            words = ("--from", tmp_path / str(last), "--data", tmp_path / f"restored{last}")
            made = tallyfold("restore", *words, code=None)
        refusals += [made.stderr] * (made.returncode != 0)
    assert not refusals

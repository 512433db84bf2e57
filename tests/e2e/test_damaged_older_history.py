"""Damage in the history below a snapshot costs only the reads that need it."""

from test_sync import data_of, open_accounts, pay_bob, resync_fully


def test_reading_lost_records_blames_no_log(make_cluster):
    cluster = make_cluster(validators=1, followers=1)
    open_accounts(cluster)
    pay_bob(cluster, 100)
    cluster.converge()
    resync_fully(cluster, "v0")
    cluster.stop("f0")
    for path in data_of(cluster, "v0").glob("transactions/*.sealed"):
        path.write_bytes(bytes(path.stat().st_size))
    for _ in range(3):
        assert "corrupt" in cluster.run("transaction", 50, 0, "--node", "v0", code=None).stderr
    pay_bob(cluster, 1)
    assert "metadata" not in cluster.log("v0")

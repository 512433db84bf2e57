#!/usr/bin/env python3
"""Times an emptied follower as it fills in its validators' history, and prints one JSON line.

It takes the options of sync_run.py. The history is --age-seconds of Zipf transfers at --rate.
"""

import re
import shutil
import time

from sync_run import MEGA, SYNCER, Cluster, parse_options, report


def timed_fill(cluster: Cluster, transfers: int) -> None:
    config = cluster.directory / SYNCER / "node.toml"
    config.write_text(re.sub(r"(?m)^retain_versions =.*\n", "", config.read_text()))
    cluster.wipe_syncer()
    source_seconds = -cluster.processor_seconds(*cluster.sources)
    cluster.manage("start", SYNCER)
    cluster.wait_until_serving(SYNCER)
    started = time.monotonic()
    own_seconds = -cluster.processor_seconds(SYNCER)
    for _ in cluster.polls("the history"):
        status = cluster.status(SYNCER)
        if int(status.get("storage", {}).get("floor", -1)) == 0:
            break
        time.sleep(0.1)
    seconds = time.monotonic() - started
    report(
        "fill",
        transfers=transfers,
        versions=int(status["version"]),
        seconds=seconds,
        per_second=transfers / seconds,
        processor_seconds=own_seconds + cluster.processor_seconds(SYNCER),
        source_processor_seconds=source_seconds + cluster.processor_seconds(*cluster.sources),
        written_mb=int(status["counters"]["disk_written_bytes"]) / MEGA,
        disk_mb=int(status["storage"]["disk_bytes"]) / MEGA,
        source_disk_mb=int(cluster.status("v0")["storage"]["disk_bytes"]) / MEGA,
        peak_rss_mb=int(status["process"]["peak_resident_bytes"]) / MEGA,
    )
    cluster.manage("stop", SYNCER)
    cluster.run("verify", "--data", cluster.data)


def main() -> None:
    options = parse_options()
    options.dir.mkdir(exist_ok=options.keep)
    cluster = Cluster(options)
    count = options.dir / "transfers"
    try:
        if count.exists():
            cluster.resume()
        else:
            cluster.up()
            with cluster.load(options.rate) as load:
                time.sleep(options.age_seconds)
            count.write_text(str(load["transactions"]))
            time.sleep(130)  # For the validators to seal it all, and to drop their logs.
        timed_fill(cluster, int(count.read_text()))
    finally:
        cluster.manage("down")
    if not options.keep:
        shutil.rmtree(options.dir)


if __name__ == "__main__":
    main()

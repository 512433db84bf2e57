"""A reader may stop for as long as nobody needs its room."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import PATIENCE_SECONDS
from test_readers import Connection

LAST = 26

# Its HTTP/2 window is wide, as on a long link, so it is TCP's window that shuts.
READER = f"""
import sys
from harness import Cluster
from test_readers import Connection
window = [("grpc.http2.lookahead_bytes", 16 << 20), ("grpc.http2.bdp_probe", 0)]
node = Connection(Cluster(sys.argv[1]), *window)
for part in node.subscribe(from_version=1, to_version={LAST}):
    print(part.version, flush=True)
"""


def test_a_reader_that_is_suspended_for_over_a_minute_reads_on(make_cluster, cleanup):
    cluster = make_cluster(validators=1)
    writer = Connection(cluster)
    writer.put("first", b"")
    command = [sys.executable, "-c", READER, cluster.directory]
    # A stopped process gets SIGHUP if its group is orphaned, as when the tests' shell exits.
    options = {"cwd": Path(__file__).parent, "start_new_session": True, "text": True}
    reader = cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, **options))
    cleanup.callback(reader.kill)
    assert reader.stdout.readline() == "1\n"

    reader.send_signal(signal.SIGSTOP)
    for version in range(2, LAST + 1):
        writer.put(str(version), os.urandom(500_000))
    time.sleep(70)
    reader.send_signal(signal.SIGCONT)
    versions = reader.communicate(timeout=PATIENCE_SECONDS)[0].split()
    assert (reader.returncode, versions[-1:]) == (0, [str(LAST)])

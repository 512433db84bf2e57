"""A clock that was ahead, and has been put right, expires nothing."""

import subprocess
import time

import pytest
from harness import open_account, wait_for

HOLD = {"id": "h", "from": "a", "to": "b", "amount": 5}
# The wall clock is a day ahead while the file that AHEAD names exists.
SHIM = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME && access(getenv("AHEAD"), F_OK) == 0) now->tv_sec += 86400;
  return result;
}
"""


@pytest.fixture
def held(make_cluster, tmp_path, monkeypatch):
    """Four validators, and a hold that has an hour left."""
    shim = tmp_path / "clock.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=SHIM.encode(), check=True
    )
    cluster = make_cluster("--rules", 1)
    for name in ("v0", "v1", "v2", "v3"):
        cluster.stop(name)
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(shim))
            patch.setenv("AHEAD", str(tmp_path / name))
            cluster.start(name)
        cluster.wait_until_serving()
    hold = {"hold": {**HOLD, "expires": int(time.time() * 1000) + 3_600_000}}
    cluster.submit([[open_account("a", 9), open_account("b", 0), hold]])
    return cluster


def check_post(cluster):
    (receipt,) = cluster.submit([[{"post": HOLD}]])
    ahead = cluster.get("time", "--prove")["time"] / 1000 - time.time()
    assert ahead < 60 and cluster.balance("b") == 5, (ahead, receipt)


@pytest.mark.quiet
def test_a_standby_forgets_the_clocks_of_its_last_term(held, tmp_path):
    first = held.ordering_stub()
    flags = [tmp_path / f"v{n}" for n in range(4)]
    for flag in flags:
        flag.touch()
    time.sleep(2)  # The ledger is idle, so its time stands still.
    held.pause(first)
    time.sleep(4)
    held.resume(first)
    wait_for(lambda: held.ordering_stub() != first, "the standby to take over")
    for flag in flags:
        flag.unlink()
    time.sleep(10)
    held.submit([[open_account("c", 0)]])
    assert held.get("time", "--prove")["time"] / 1000 < time.time() + 60
    held.stop(held.ordering_stub())
    check_post(held)

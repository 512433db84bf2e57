"""A host that makes huge pages of whatever it can must not take a node past its bound."""

import re
from pathlib import Path

import pytest

pytestmark = pytest.mark.skipif(
    not Path("/sys/kernel/mm/transparent_hugepage").exists(), reason="the kernel has no huge pages"
)


def is_open_to_huge_pages(pid):
    return "THP_enabled:\t0" not in Path(f"/proc/{pid}/status").read_text()


def test_all_memory_either_asks_for_huge_pages_or_refuses_them(make_cluster):
    cluster = make_cluster("--accounts", 100_000, validators=1)
    cluster.run("load", "--seconds", 1, "--rate", 2000)
    pid = cluster.pid("v0")
    if not is_open_to_huge_pages(pid):
        pytest.skip("this host gives no process huge pages")
    # Only anonymous memory has a line with no name.
    pattern = r"(?ms)^\w+-\w+ rw-p 0+ 00:00 0 *\n.*?^Rss: +(\d+) kB.*?^VmFlags:(.*?)$"
    resident = {True: 0, False: 0}
    for kib, flags in re.findall(pattern, Path(f"/proc/{pid}/smaps").read_text()):
        resident[bool({"nh", "hg"}.intersection(flags.split()))] += int(kib)
    # What is left is the libraries' own data, and the allocator's records.
    assert resident[True] > 5 * resident[False]


def test_an_allocator_that_is_told_to_use_them_gets_none(make_cluster, monkeypatch):
    monkeypatch.setenv("MALLOC_CONF", "thp:always")
    assert not is_open_to_huge_pages(make_cluster(validators=1).pid("v0"))

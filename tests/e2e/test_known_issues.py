"""The manual's known issues are exactly those that the tests expect to fail."""

import re

from harness import ROOT


def test_each_known_issue_has_a_test_and_each_such_test_an_entry():
    section = (ROOT / "docs/reference/limits.md").read_text().split("## Known issues")[1]
    listed = set(re.findall(r"^\| \*\*(.+?)\*\*", section, flags=re.MULTILINE))
    tested = set()
    for path in (ROOT / "tests/e2e").glob("test_*.py"):
        tested.update(re.findall(r'^@known_issue\(\s*"(.+?)"', path.read_text(), re.MULTILINE))
    for path in [*ROOT.glob("src/**/*_test.cc"), *ROOT.glob("tests/**/*_test.cc")]:
        tested.update(re.findall(r'^// Known issue: "?([^".\n]+)', path.read_text(), re.MULTILINE))
    assert listed == tested

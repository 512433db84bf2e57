"""Every link in the Markdown files, and every page that the sources name, exists."""

import os
import re
from pathlib import Path

from harness import ROOT

FOLDERS = (
    "bench clients conformance deploy docs examples gateway include journal proto src tests tools"
).split()
SOURCES = (".cc", ".go", ".h", ".proto", ".py", ".service", ".yml")


def files(*suffixes):
    paths = [*ROOT.iterdir()]
    for name in FOLDERS:
        for folder, below, names in os.walk(ROOT / name):
            # Other stages generate Go into api/, which may be stale or changing.
            below[:] = [each for each in below if each != "api" and not each.startswith(".")]
            paths += [Path(folder, each) for each in names]
    return [path for path in paths if path.suffix in suffixes]


def prose(page):
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


def anchors(page):
    headings = re.findall(r"^#+ (.+)", prose(page), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def resolves(page, link):
    name, _, anchor = link.partition("#")
    target = page.parent / name if name else page
    return target.exists() and (not anchor or anchor in anchors(target))


def test_every_relative_link_and_anchor_resolves():
    links = [
        (page, link)
        for page in files(".md")
        for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", re.sub(r"`[^`\n]*`", "", prose(page)))
    ]
    assert links
    assert [f"{page}: {link}" for page, link in links if not resolves(page, link)] == []


def test_every_page_that_a_source_names_exists():
    named = [
        (source, name)
        for source in files(*SOURCES)
        for name in re.findall(r"\bdocs/[\w/-]+\.md", source.read_text())
    ]
    assert named
    assert [f"{source}: {name}" for source, name in named if not (ROOT / name).exists()] == []

"""Runs clang-tidy on the named sources, or on all, except those that it has passed as they are.

A pass is remembered in ~/.cache/tallyfold/tidy, under a hash of all that could change it: the
tool, its settings, the compiler's flags, and the name and bytes of each file that the source
includes. The includes are found anew on each run. Paths are hashed relative to the checkout, so
all checkouts share the passes. A finding is never remembered.
"""

import functools
import hashlib
import itertools
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path.cwd()
IN_CHECKOUT = re.compile(rf"(?:(?<=-I)|(?<![\w/.-])){re.escape(str(ROOT))}(?![\w.-])")
PASSES = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "tallyfold/tidy"
TIDY = ["clang-tidy-19", "-p", "build", "--quiet", "--extra-arg=-Wno-unknown-warning-option"]
JOBS = int(os.environ.get("JOBS", len(os.sched_getaffinity(0))))

Command = dict[str, str]  # An entry of compile_commands.json.


def output_of(*command: str) -> str:
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, check=True).stdout


def describe_tool() -> str:
    """A rebuilt package keeps its version, so the files' sizes and times count too."""
    program = shutil.which(TIDY[0]) or sys.exit(f"{TIDY[0]} is not installed")
    files = [program, *re.findall(r"=> (\S*(?:clang|LLVM)\S*)", output_of("ldd", program))]
    return repr([TIDY, [(each.st_size, each.st_mtime) for each in map(os.stat, files)]])


def find_includes(commands: Sequence[Command]) -> dict[Path, list[list[str]]]:
    """Gives what each command of a source reads. A command that fails gives no list."""
    with tempfile.NamedTemporaryFile("w") as database:
        # clang-tidy defines this macro, and headers may ask for it.
        analyzed = [
            each | {"command": each["command"] + " -D__clang_analyzer__"} for each in commands
        ]
        json.dump(analyzed, database)
        database.flush()
        scan = ["clang-scan-deps-19", "-compilation-database", database.name, "-j", str(JOBS)]
        rules = subprocess.run(scan, capture_output=True, text=True).stdout
    includes = defaultdict(list)
    for rule in sorted(rules.replace("\\\n", "").splitlines()):
        _, *files = (word.replace("\\ ", " ") for word in re.findall(r"(?:\\ |\S)+", rule))
        includes[Path(files[0])].append(files)
    return includes


def hash_file(path: str) -> str:
    return hashlib.sha256(Path(path).read_bytes()).hexdigest()


def settings_of(source: Path) -> list[str]:
    files = (folder / ".clang-tidy" for folder in source.parents)
    return [str(file) for file in files if file.exists()]


def main() -> int:
    names = sys.argv[1:] or output_of("git", "ls-files", "*.cc").splitlines()
    sources = {ROOT / name for name in names}
    commands: dict[Path, list[Command]] = defaultdict(list)
    for command in json.loads(Path("build/compile_commands.json").read_text()):
        if Path(command["file"]) in sources:
            commands[Path(command["file"])].append(command)
    includes = find_includes([command for each in commands.values() for command in each])
    tool = describe_tool()
    hash_once = functools.cache(hash_file)

    def record_of(source: Path, *, fresh: bool = False) -> Path | None:
        if not includes[source] or len(includes[source]) != len(commands[source]):
            return None
        hasher = hash_file if fresh else hash_once
        files = itertools.chain(settings_of(source), *includes[source])
        read = [(file, hasher(file)) for file in files]
        inputs = IN_CHECKOUT.sub("ROOT", repr([tool, commands[source], read]))
        return PASSES / hashlib.sha256(inputs.encode()).hexdigest()

    records = {source: record_of(source) for source in sources}

    def check(source: Path) -> bool:
        ran = subprocess.run(
            [*TIDY, source], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        print(re.sub(r"(?m)^.* generated\.\n", "", ran.stdout), end="", flush=True)
        record = records[source]
        # A file that was edited meanwhile may have been read in either state.
        if ran.returncode == 0 and record and record == record_of(source, fresh=True):
            record.touch()
        return ran.returncode == 0

    PASSES.mkdir(parents=True, exist_ok=True)
    unknown = [source for source, record in records.items() if not (record and record.exists())]
    # Those that include the most take longest, and begin first.
    unknown.sort(key=lambda source: -sum(map(len, includes[source])))
    with ThreadPoolExecutor(JOBS) as pool:
        failed = list(pool.map(check, unknown)).count(False)
    print(f"clang-tidy: {len(sources)} sources, {len(unknown)} checked anew, {failed} failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())

"""Takes one safeguard at a time out of a copy of the source, and expects a test to fail."""

import argparse
import os
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

import tomllib

ROOT = Path(__file__).resolve().parents[2]
COPY = ROOT / "build-mutants" / "source"
BUILD = ROOT / "build-mutants" / "build"
COPIED = ["CMakeLists.txt", "bench", "cmake", "examples", "include", "proto", "src", "tests"]


@dataclass(frozen=True)
class Mutant:
    name: str
    file: str
    old: str
    new: str
    # The tests that must notice, as "program/pattern" in the names that ctest gives them.
    tests: str

    @property
    def program(self) -> str:
        return self.tests.split("/")[0] + "_test"

    def apply(self, source: str) -> str:
        """Ignores how the source is wrapped and indented."""
        pattern = r"\s+".join(re.escape(word) for word in self.old.split())
        mutated, count = re.subn(pattern, lambda _: self.new, source)
        if count != 1:
            sys.exit(f"{self.name}: its text is in {self.file} {count} times, and not once")
        return mutated


def copy_source() -> None:
    """Writes only what differs, so that a second run rebuilds little."""
    paths = [ROOT / name for name in COPIED]
    paths += [path for top in paths for path in top.rglob("*")]
    wanted = {COPY / path.relative_to(ROOT): path for path in paths if path.is_file()}
    for copy in COPY.rglob("*"):
        if copy.is_file() and copy not in wanted:
            copy.unlink()
    for copy, path in wanted.items():
        if not copy.exists() or copy.read_bytes() != path.read_bytes():
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(path.read_bytes())


def must_run(command: list[str]) -> None:
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        sys.exit(f"{' '.join(command)} failed:\n{done.stdout[-4000:]}{done.stderr[-4000:]}")


def first_failure(mutant: Mutant, jobs: int) -> str | None:
    """Builds and runs the mutant's tests on the copy as it is. A failed build ends the run."""
    must_run(["cmake", "--build", str(BUILD), f"-j{jobs}", "--target", mutant.program])
    pattern = f"^{mutant.tests}"
    command = ["ctest", "--test-dir", str(BUILD), f"-j{jobs}", "-R", pattern]
    done = subprocess.run(
        [*command, "--stop-on-failure", "--no-tests=error"],
        capture_output=True,
        text=True,
        check=False,
    )
    if done.returncode == 0:
        return None
    failed = re.search(r"tests FAILED:\s+\d+ - (.+)", done.stdout)
    if failed is None:
        sys.exit(f"ctest ran nothing for {pattern}:\n{done.stderr}")
    return failed[1]


def is_killed(mutant: Mutant, jobs: int) -> bool:
    path = COPY / mutant.file
    original = path.read_text()
    try:
        path.write_text(mutant.apply(original))
        failure = first_failure(mutant, jobs)
    finally:
        path.write_text(original)
    print(f"{mutant.name:32} {f'killed by {failure}' if failure else 'SURVIVED'}", flush=True)
    return failure is not None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutants to run; default: all")
    parser.add_argument("--check", action="store_true", help="only check that each still applies")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()

    table = tomllib.loads(Path(__file__).with_name("mutants.toml").read_text())
    if unknown := set(arguments.names) - set(table):
        parser.error(f"no such mutant: {', '.join(sorted(unknown))}")
    mutants = [Mutant(name, **table[name]) for name in arguments.names or table]
    for mutant in mutants:
        mutant.apply((ROOT / mutant.file).read_text())
    if arguments.check:
        return 0

    copy_source()
    settings = ["-DTALLYFOLD_NODE=ON", "-DCMAKE_CXX_COMPILER_LAUNCHER=ccache"]
    settings.append("-DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=lld")
    must_run(["cmake", "-S", str(COPY), "-B", str(BUILD), "-GNinja", *settings])
    for mutant in {mutant.tests: mutant for mutant in mutants}.values():
        if failure := first_failure(mutant, arguments.jobs):
            sys.exit(f"{failure} fails with nothing taken out")
    killed = sum(is_killed(mutant, arguments.jobs) for mutant in mutants)
    print(f"{killed} of {len(mutants)} mutants killed")
    return 0 if killed == len(mutants) else 1


if __name__ == "__main__":
    sys.exit(main())

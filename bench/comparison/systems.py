"""The stores that are compared, and the data sets that they are given."""

import os
import subprocess
from dataclasses import dataclass, replace
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
BUILD = ROOT / "build"
PEERS_BUILD = Path(os.environ.get("CARGO_TARGET_DIR", BUILD / "peers"))
MIB = 1 << 20
# The peers are given keys of 32 random bytes, which is what ledgers use. These names hold the same.
NAME_DIGITS = 64
# Tallyfold learns its hot keys from traffic, which a freshly loaded state has not seen.
LEARNING_SECONDS = 90


@dataclass(frozen=True)
class Case:
    keys: int
    memory_bytes: int
    record_bytes: int | None = None  # Records are overwritten. Without them, accounts transfer.
    aging_seconds: int = 0  # Of uniform traffic after the load, as fast as ample memory allows.

    def is_cached(self) -> bool:
        """By the rule with which `tallyfold bench` reads a state before the run."""
        return self.keys * (256 + (self.record_bytes or 0)) <= self.memory_bytes


CASES = {
    "small": Case(200_000, 1024 * MIB),
    "cached": Case(10_000_000, 8192 * MIB),
    "large": Case(100_000_000, 1024 * MIB),
    "aged": Case(100_000_000, 1024 * MIB, aging_seconds=120),
    "records": Case(30_000_000, 512 * MIB, record_bytes=512),
}


@dataclass(frozen=True)
class System:
    name: str
    program: Path
    is_peer: bool = False
    learns_hot_keys: bool = False
    # The memory that a peer needs beside its caches.
    fixed_bytes: int = 0
    index_bytes_per_key: int = 0

    def runs(self, case: Case) -> bool:
        """Aging goes by time, so it would leave a slower system younger."""
        if case.aging_seconds:
            return self == TALLYFOLD
        return case.record_bytes is None or not self.is_peer

    def memory_limit_bytes(self, case: Case) -> int:
        """A peer gets what it needs on top, where that would be most of the case's memory."""
        needed_bytes = self.fixed_bytes + self.index_bytes_per_key * case.keys
        return case.memory_bytes + (needed_bytes if 2 * needed_bytes > case.memory_bytes else 0)

    def command(self, case: Case, data: Path) -> list[str]:
        words = [str(self.program)] + ([] if self.is_peer else ["bench"])
        words += ["--data", str(data), "--accounts", str(case.keys), "--json"]
        words += ["--memory", str(case.memory_bytes)]
        if not self.is_peer:
            words += ["--name-digits", str(NAME_DIGITS)]
        if case.record_bytes is not None:
            words += ["--work", "writes", "--record-bytes", str(case.record_bytes)]
        return words

    def load_commands(self, case: Case, data: Path) -> list[list[str]]:
        # With no more memory than this, a state is not read into the cache after it is loaded.
        lean = replace(case, memory_bytes=min(case.memory_bytes, 2048 * MIB))
        commands = [self.command(lean, data) + ["--seconds", "0"]]
        if case.aging_seconds:
            age = self.command(replace(case, memory_bytes=12288 * MIB), data)
            age += ["--skew", "uniform", "--block", "20000", "--seconds", str(case.aging_seconds)]
            # The first start in less memory has more to recover than a later one.
            commands += [age, self.command(case, data) + ["--seconds", "1"]]
        if self.learns_hot_keys and not case.is_cached():
            commands += [self.command(case, data) + ["--seconds", str(LEARNING_SECONDS)]]
        return commands


TALLYFOLD = System("tallyfold", BUILD / "tallyfold", learns_hot_keys=True)
SYSTEMS = {
    system.name: system
    for system in (
        TALLYFOLD,
        System("tallyfold-rocksdb", BUILD / "tallyfold-rocksdb"),
        System("nomt", PEERS_BUILD / "release/peer-nomt", is_peer=True, fixed_bytes=768 * MIB),
        System(
            "commonware",
            PEERS_BUILD / "release/peer-commonware",
            is_peer=True,
            index_bytes_per_key=64,
        ),
    )
}


def build(systems: list[System]) -> None:
    subprocess.run([ROOT / "scripts/install-packages", "baselines"], check=True)
    if any(not system.is_peer for system in systems):
        subprocess.run([ROOT / "scripts/build", "--baselines"], check=True, stdout=2)
    if any(system.is_peer for system in systems):
        cargo = ["cargo", "build", "--release", "--locked", "--target-dir", str(PEERS_BUILD)]
        subprocess.run(cargo, check=True, cwd=ROOT / "bench/peers")

"""Runs the real program, records each run, and reads what it prints."""

import enum
import json
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

from .record import Record
from .verdicts import PATIENCE_SECONDS, Violation, require, wait_for


class Exit(enum.IntEnum):
    OK = 0
    INTERNAL = 1
    INVALID = 2
    NOT_FOUND = 3
    NOT_YET_COMMITTED = 4
    PRUNED = 5
    NOT_READY = 6
    CORRUPT = 10
    MISMATCH = 11
    UNAVAILABLE = 14
    OVERLOADED = 15
    CANCELLED = 16
    DENIED = 17
    EXISTS = 18
    KILLED = -9


# A fault or a busy machine can cause these, and the same command must work later.
PASSING = (
    Exit.NOT_YET_COMMITTED,
    Exit.NOT_READY,
    Exit.UNAVAILABLE,
    Exit.OVERLOADED,
    Exit.CANCELLED,
)


@dataclass(frozen=True)
class Result:
    command: str
    code: int
    output: str
    errors: str

    def __str__(self) -> str:
        return f"`{self.command}` exits {self.code}: {self.output[-500:]!r} {self.errors[-500:]!r}"

    def lines(self) -> list[dict[str, Any]]:
        """The whole lines that it printed. A kill may cut the last one short."""
        lines = self.output.split("\n")[:-1]
        return [json.loads(line, parse_int=self._exact) for line in lines]

    def json(self) -> dict[str, Any]:
        lines = self.lines()
        require(len(lines) == 1, "output", str(self))
        return lines[0]

    def expect(self, *codes: int) -> "Result":
        require(self.code in codes, "exit-code", str(self))
        return self

    def _exact(self, digits: str) -> int:
        require(int(digits) < 2**53, "output", f"a reader of doubles rounds {digits} in {self}")
        return int(digits)


class Running:
    def __init__(self, command: list[str], record: Record, source: IO[bytes] | None) -> None:
        self._command, self._record = " ".join(command[1:]), record
        record.note("command", command=self._command)
        pipe, stdin = subprocess.PIPE, source or subprocess.DEVNULL
        self.process = subprocess.Popen(command, stdin=stdin, stdout=pipe, stderr=pipe, text=True)

    def result(self, kill_after_seconds: float | None = None) -> Result:
        try:
            output, errors = self.process.communicate(None, kill_after_seconds or PATIENCE_SECONDS)
        except subprocess.TimeoutExpired:
            self.process.kill()
            output, errors = self.process.communicate()
            if kill_after_seconds is None:
                raise Violation("progress", f"`{self._command}` hangs: {errors}") from None
        result = Result(self._command, self.process.returncode, output, errors)
        self._record.note("exit", **vars(result))
        require(result.code >= 0 or result.code == Exit.KILLED, "no-crash", str(result))
        return result


class Program:
    def __init__(self, path: Path, record: Record, way_round: Callable[[str], str | None]) -> None:
        """`way_round` may name the node to ask after a command has ended with this complaint."""
        self._path, self._record, self._way_round = path, record, way_round

    def start(self, *arguments: object, source: IO[bytes] | None = None) -> Running:
        return Running([str(self._path), *map(str, arguments)], self._record, source)

    def run(self, *arguments: object) -> Result:
        return self.start(*arguments).result()

    def insist(self, *arguments: object) -> Result:
        """Runs a command again and again, until its exit is not one that passes with time."""

        def attempt() -> Result | None:
            nonlocal arguments
            result = self.run(*arguments)
            if result.code == Exit.UNAVAILABLE and "--node" not in arguments:
                if node := self._way_round(result.errors):
                    at = arguments.index("--cluster")
                    arguments = (*arguments[:at], "--node", node, *arguments[at:])
            return None if result.code in PASSING else result

        return wait_for(attempt, f"an answer to `{' '.join(map(str, arguments))}`")

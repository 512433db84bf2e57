"""The ways in which an episode fails, and the waits that can end in one of them."""

import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

# Only a hang reaches this, even on a small and busy machine.
PATIENCE_SECONDS = 120


class Violation(Exception):
    """The product broke a rule. tests/model/README.md lists the rules by these names."""

    def __init__(self, rule: str, evidence: str) -> None:
        super().__init__(f"{rule}: {evidence}")
        self.rule = rule


def require(condition: object, rule: str, evidence: str) -> None:
    if not condition:
        raise Violation(rule, evidence)


def watch(condition: Callable[[], T | None], seconds: float) -> T | None:
    """Returns the first true value that `condition` gives in that time, if any."""
    deadline = time.monotonic() + seconds
    while not (value := condition()):
        if time.monotonic() > deadline:
            return None
        time.sleep(0.03)
    return value


def wait_for(condition: Callable[[], T | None], what: str) -> T:
    if value := watch(condition, PATIENCE_SECONDS):
        return value
    raise Violation("progress", f"waited {PATIENCE_SECONDS} s for {what}")

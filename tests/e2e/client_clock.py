"""Lets a relay say when a call of the Python client runs out of time.

A test gives its client all the patience in the world, so nothing that must succeed can expire on a
busy machine. The call that must expire does so at an event, by a jump of the client's clock.
"""

import sys
import time

import pytest
from harness import PATIENCE_SECONDS

PATIENT = {"timeout_seconds": PATIENCE_SECONDS, "attempt_seconds": PATIENCE_SECONDS}


class _Clock:
    ahead_seconds = 0
    sleep = staticmethod(time.sleep)
    time_ns = staticmethod(time.time_ns)  # A cover expires by ledger time, which does not jump.

    @classmethod
    def monotonic(cls):
        return time.monotonic() + cls.ahead_seconds


@pytest.fixture
def client_clock(monkeypatch):
    for name, module in list(sys.modules.items()):
        if name.startswith("tallyfold.") and getattr(module, "time", None) is time:
            monkeypatch.setattr(module, "time", _Clock)


def pass_time(seconds):
    _Clock.ahead_seconds += seconds


def lose():
    """Ends the attempt that a relay has in hand, and with it the time of the client's call."""
    pass_time(10 * PATIENCE_SECONDS)
    raise ConnectionError("lost")


def lose_submissions(method, message):
    if method == "Submit":
        lose()

"""Marks the tests that show the manual's known issues.

Such a test must fail, and only inside `with promised():`. So a fix and a broken set-up both fail
the run.
"""

import contextlib

import pytest


class BrokenPromise(Exception):
    """The assertion that a known issue breaks has failed."""


def known_issue(title):
    """Marks a test of the manual's known issue that has this title."""
    return pytest.mark.xfail(strict=True, raises=BrokenPromise, reason=title)


@contextlib.contextmanager
def promised():
    """Holds the assertions that the known issue breaks."""
    try:
        yield
    except AssertionError as failure:
        raise BrokenPromise(str(failure)) from failure

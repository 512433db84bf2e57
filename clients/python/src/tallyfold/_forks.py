"""A forked process has none of its parent's threads, and so must not wait for their locks."""

import os
import weakref
from typing import Protocol


class Renewable(Protocol):
    def _start_afresh(self) -> None: ...


_members: weakref.WeakSet[Renewable] = weakref.WeakSet()


def renew_after_fork(member: Renewable) -> None:
    """Has `member` start afresh now, and again in each forked process."""
    member._start_afresh()
    _members.add(member)


def _after_fork() -> None:
    for member in _members:
        member._start_afresh()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_after_fork)

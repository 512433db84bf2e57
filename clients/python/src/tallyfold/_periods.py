"""Which versions a statement by time lists.

A version is in a period if its ledger time is, so adjoining periods share none and skip none. One
before the first tick is known only to be earlier than that tick. If that does not decide it, a
statement that comes to a line of that version fails. A period is open, and can gain versions, until
one with a later time has committed.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from datetime import datetime
from time import time_ns

from tallyfold._coding import header_hash
from tallyfold._messages import to_milliseconds
from tallyfold.errors import InvalidError, NotFoundError, PrunedError, UnavailableError
from tallyfold.ledger import Header, VersionAt

# Seconds, microseconds or nanoseconds since 1970, and dates from YYYYMM to YYYYMMDDhhmmss. As
# milliseconds they are all before 1977, or after 2600. Other large numbers may stand for "never".
_OTHER_UNITS = (
    range(200_000, 210 * 10**9),
    range(20 * 10**12, 21 * 10**12),
    range(12 * 10**14, 42 * 10**14),
    range(12 * 10**17, 42 * 10**17),
)


def past_time(time: int | datetime, *, round_up: bool = False) -> int:
    """A moment in a network's history, in milliseconds."""
    milliseconds = to_milliseconds(time, round_up=round_up)
    if not isinstance(time, datetime) and any(milliseconds in each for each in _OTHER_UNITS):
        raise InvalidError(f"a number counts milliseconds since 1970, which {time} cannot mean")
    return milliseconds


def time_range(start: int | datetime | None, end: int | datetime | None) -> tuple[int, int | None]:
    """The whole milliseconds between two moments. There may be none."""
    earliest = 0 if start is None else past_time(start, round_up=True)
    if end is None:
        return earliest, None
    latest = past_time(end)
    is_in_order = isinstance(start, datetime) and isinstance(end, datetime) and start <= end
    if latest < earliest and not is_in_order:
        raise InvalidError("to_time is before from_time")
    return earliest, latest


def has_passed(time: int) -> bool:
    """By this machine's clock."""
    return time <= time_ns() // 10**6


@dataclass(frozen=True)
class Period:
    since: int
    newest: int
    newest_hash: bytes | None = None  # Of its header, if that is known.
    from_time: int = 0
    needs_times: bool = False  # Whether one of the versions may lie outside the times.
    open_at: int | None = None  # If it has an end and is open: the time of `newest`.
    is_overdue: bool = False  # It is open, though the caller may take it to have ended.

    def narrowed(
        self,
        to_time: int | None,
        find: Callable[[int], tuple[VersionAt, Header | None] | None],
    ) -> "Period":
        """`find` gives the last version by a time, or None if the ledger opened later."""
        period = self._with_start(find) if self.from_time else self
        if to_time is None:
            return period
        if (found := find(to_time)) is None:
            raise NotFoundError(f"the ledger opened after the time {to_time}")
        last, header = found
        return replace(
            period,
            newest=last.version,
            newest_hash=header_hash(header) if header else None,
            needs_times=period.needs_times or last.time == 0,
            open_at=None if last.final else last.time,
        )

    def lists(self, version: int, time: int | None) -> bool:
        """False means that the statement is whole without this version's lines, and older ones."""
        if self.needs_times and not time and version > 0:
            raise NotFoundError(
                f"the statement lacks the lines up to version {version}, which have no ledger time "
                f"and may be within its times: ask for version {version} without times"
            )
        return not self.needs_times or (time or 0) >= self.from_time

    def check_whole(self) -> None:
        """For the end of a statement."""
        if self.is_overdue:
            raise UnavailableError(
                f"the statement may lack lines after version {self.newest}, since ledger time has "
                "yet to pass its end: ask again once the ledger commits"
            )

    def _with_start(
        self, find: Callable[[int], tuple[VersionAt, Header | None] | None]
    ) -> "Period":
        try:
            if (found := find(self.from_time - 1)) is None:
                return self
            before = found[0]
            # Versions with no time are before a period that starts with the first tick.
            if before.time or before.version == 0 or (find(self.from_time) or found)[0].time:
                return replace(self, since=max(self.since, before.version + 1))
        except PrunedError:
            pass
        return replace(self, needs_times=True)

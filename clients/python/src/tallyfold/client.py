"""The client."""

from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from contextlib import closing
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from functools import partial
from typing import Self, TypeVar

from tallyfold._cards import Cards
from tallyfold._coding import header_hash, sha256
from tallyfold._covers import Covers
from tallyfold._entry_pages import EntryPages
from tallyfold._freshness import Freshness, Mark
from tallyfold._messages import (
    check_header,
    check_name,
    check_seconds,
    check_unsigned,
    check_version,
    from_executed,
    names_of,
    to_milliseconds,
)
from tallyfold._nodes import Existence, Node, Nodes, ask_each
from tallyfold._payer import Payer
from tallyfold._periods import Period, has_passed, past_time, time_range
from tallyfold._reads import (
    RULES,
    TIME,
    Reads,
    as_account,
    as_held,
    as_number,
    as_owner,
    as_paid,
    as_record,
    as_rules,
    as_supply,
)
from tallyfold._statement import read_page
from tallyfold._stream import Stream, block_of
from tallyfold._submitter import Submitter
from tallyfold.config import Network, StrPath
from tallyfold.endings import Ending, receipts_of
from tallyfold.errors import (
    DeniedError,
    InvalidError,
    NotFoundError,
    NotYetCommittedError,
    PrunedError,
    TallyfoldError,
    VerificationError,
)
from tallyfold.ledger import (
    Account,
    Block,
    Entry,
    Header,
    Held,
    NodeStatus,
    Open,
    Operation,
    Owner,
    Paid,
    Receipt,
    Rules,
    Snapshot,
    Supply,
    Transaction,
    Transfer,
    VersionAt,
    Versioned,
    Write,
)
from tallyfold.operations import Payment, Step
from tallyfold.signing import Signer
from tallyfold.v1 import ledger_pb2 as pb
from tallyfold.v1 import status_pb2

T = TypeVar("T")

# A retry that begins on the 90th day must still find its id when it runs.
_KEEP_PAYMENTS = timedelta(days=90 + 1)


def _goes_back_only_to(version: int, error: PrunedError, index: int = 0) -> PrunedError:
    more = f", and has version {version - 1} from transaction {index} on" if index else ""
    return PrunedError(f"the statement goes back only to version {version}{more}: {error}")


class Client:
    """A connection to a ledger through all of its nodes. Any thread may call it.

    A read with no `version` is fresh: no older than any commit acknowledged before it began.
    """

    def __init__(
        self,
        network: Network | StrPath,
        *,
        name: str | None = None,
        verify: bool = True,
        scoped: bool = False,
        timeout_seconds: float = 30.0,
        attempt_seconds: float = 5.0,
        signers: Sequence[Signer] = (),
        cover_seconds: float = 60.0,
    ) -> None:
        """Takes a `Network`, or the directory of a cluster.

        name: what its transactions are numbered under, by default a new random name. Only one
            client at a time should submit under a name.
        verify: whether to check every answer against the genesis.
        scoped: whether to take the abridged transactions that nodes show to a scoped certificate,
            which are a node's word. Reads and receipts are proved either way.
        timeout_seconds: how long a call goes on trying nodes. It may be `math.inf`.
        attempt_seconds: how long it first waits for one node.
        signers: keys of the owner of `name`, which sign every submission.
        cover_seconds: how long a signature lasts.
        """
        if signers and name is None:
            raise InvalidError("a client that has signers needs a name under their prefix")
        cover_seconds = check_seconds("cover_seconds", cover_seconds)
        timeout_seconds = check_seconds("timeout_seconds", timeout_seconds)
        attempt_seconds = check_seconds("attempt_seconds", attempt_seconds)
        if not isinstance(network, Network):
            network = Network.load(network)
        if not network.endpoints:
            raise InvalidError("the network has no nodes")
        covers = Covers(sha256(network.genesis.ledger_id.encode()), signers, cover_seconds)
        covers.check(())
        self._status_seconds = min(attempt_seconds, timeout_seconds)
        cards = Cards(network)
        self._freshness = Freshness(
            network, cards, min(attempt_seconds, timeout_seconds / 3), verify=verify
        )
        self._reads = Reads(self._freshness.verifier if verify else None, scoped=scoped)
        self._nodes = Nodes(cards, network.identity, timeout_seconds, attempt_seconds)
        self._submitter = Submitter(self._nodes, self._reads, self._freshness, name, covers)
        new_submitter = partial(Submitter, self._nodes, self._reads, self._freshness, covers=covers)
        self._payer = Payer(
            name or "python", new_submitter, self._read_paid, self._nodes.new_deadline
        )

    @property
    def name(self) -> str:
        """What its transactions are numbered under. A default name changes after a fork."""
        return self._submitter.name

    def close(self) -> None:
        self._nodes.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    # Writing.

    def pay(
        self,
        id: str,
        steps: Sequence[Step],
        *,
        keep_until: int | datetime | None = None,
        cosigners: Sequence[Signer] = (),
    ) -> Receipt:
        """Runs the steps once for this id, all or none, and returns the receipt of that run.

        After any error or crash it is safe to call again, from any process: for 90 days, or else
        with the same `keep_until`. Concurrent calls share batches.
        """
        until = datetime.now(UTC) + _KEEP_PAYMENTS if keep_until is None else keep_until
        return self._payer.pay(Payment(id, to_milliseconds(until), steps), cosigners)

    def submit(
        self,
        operations: Iterable[Operation],
        *,
        first_sequence: int | None = None,
        cosigners: Sequence[Signer] = (),
    ) -> list[Receipt]:
        """Runs each operation once, in order, and returns when a quorum holds them durably.

        A program that must survive its own crash chooses `first_sequence` itself, and after a
        restart submits the same operations under the same numbers. Each cosigner is asked to
        approve the whole batch, and asked again if its signature expires.
        """
        return self._submitter.submit(operations, first_sequence, cosigners, receipts_of)

    def send(
        self,
        operations: Iterable[Operation],
        *,
        first_sequence: int | None = None,
        cosigners: Sequence[Signer] = (),
    ) -> Ending:
        """As `submit`, but returns `Ran`, `DidNotRun`, `Refused` or `InDoubt`."""
        return self._submitter.submit(operations, first_sequence, cosigners, lambda ending: ending)

    def settle(self) -> list[Receipt]:
        """Finishes this thread's submission that is in doubt or was interrupted, and returns its
        receipts. Tasks that share threads call `settle` on the error or the `InDoubt` instead."""
        return self._submitter.settle()

    def open(self, account: str, balance: int = 0) -> Receipt:
        return self.submit([Open(account, balance)])[0]

    def transfer(self, source: str, target: str, amount: int) -> Receipt:
        return self.submit([Transfer(source, target, amount)])[0]

    def put(self, key: str, value: bytes) -> Receipt:
        return self.submit([Write(puts={key: value})])[0]

    def delete(self, key: str) -> Receipt:
        return self.submit([Write(deletes=[key])])[0]

    # Reading the state.

    def balance(self, account: str, *, version: int | None = None) -> Versioned[int]:
        snapshot = self.read(accounts=[account], version=version)
        return Versioned(snapshot.version, snapshot.accounts[account])

    def record(self, key: str, *, version: int | None = None) -> Versioned[bytes]:
        snapshot = self.read(records=[key], version=version)
        return Versioned(snapshot.version, snapshot.records[key])

    def account(self, name: str, *, version: int | None = None) -> Versioned[Account]:
        return self._value(pb.Key(account=check_name(name)), version, as_account)

    def held(
        self, id: str, source: str, target: str, *, version: int | None = None
    ) -> Versioned[Held]:
        name = {"id": check_name(id), "from": check_name(source), "to": check_name(target)}
        return self._value(pb.Key(hold=name), version, as_held)

    def owner(self, prefix: str, *, version: int | None = None) -> Versioned[Owner]:
        return self._value(pb.Key(owner=check_name(prefix)), version, as_owner)

    def payment(self, id: str, *, version: int | None = None) -> Versioned[Paid]:
        return self._value(pb.Key(payment=check_name(id)), version, as_paid)

    def supply(self, asset: str, *, version: int | None = None) -> Versioned[Supply]:
        return self._value(pb.Key(supply=check_name(asset)), version, as_supply)

    def rules(self, *, version: int | None = None) -> Versioned[Rules]:
        return self._value(RULES, version, as_rules)

    def time(self, *, version: int | None = None) -> Versioned[int]:
        return self._value(TIME, version, as_number)

    def version_at(self, time: int | datetime) -> VersionAt:
        """The last version whose ledger time is no later than this one."""
        found, _ = self._version_at(past_time(time), self.header()) or (None, None)
        if found is None or not (found.final or found.time):
            raise NotFoundError(f"the ledger opened after {time}, or has no time")
        return found

    def last_sequence(self, client: str | None = None) -> int:
        """The last number that a client has used, by default this one. Zero if it has used none."""
        client = self.name if client is None else client
        return self.read(clients=[client]).clients[client] or 0

    def read(
        self,
        *,
        accounts: Iterable[str] = (),
        records: Iterable[str] = (),
        clients: Iterable[str] = (),
        version: int | None = None,
    ) -> Snapshot:
        """Reads up to 10,000 keys at one version."""
        accounts, records, clients = names_of(accounts), names_of(records), names_of(clients)
        keys = [
            *(pb.Key(account=name) for name in accounts),
            *(pb.Key(record=name) for name in records),
            *(pb.Key(client=name) for name in clients),
        ]
        version, stored = self._values(keys, version)
        values = iter(stored)
        return Snapshot(
            version=version,
            accounts={name: as_number(next(values)) for name in accounts},
            records={name: as_record(next(values)) for name in records},
            clients={name: as_number(next(values)) for name in clients},
        )

    def statement(
        self,
        account: str,
        *,
        version: int | None = None,
        since: int = 0,
        from_time: int | datetime | None = None,
        to_time: int | datetime | None = None,
    ) -> Iterator[Versioned[int]]:
        """The balance after each version that changed it, newest first, fetched as needed.

        It ends only at `since`. Where no node keeps the history before that, it raises PrunedError.
        """
        key = pb.Key(account=check_name(account))
        for changed, stored in self._changes(key, self._period(version, since, from_time, to_time)):
            yield Versioned(changed, as_number(stored))

    def entries(
        self,
        account: str,
        *,
        version: int | None = None,
        since: int = 0,
        from_time: int | datetime | None = None,
        to_time: int | datetime | None = None,
    ) -> Iterator[Entry]:
        """As `statement`, but each debit and credit, with its amount and counterparty."""
        key = pb.Key(account=check_name(account))
        period = self._period(version, since, from_time, to_time)
        pages = EntryPages(self._nodes, self._reads, key, period)
        position = pages.start
        while not position.ended:
            try:
                entries, position = self._ask_at(pages.version, partial(pages.read, position))
            except PrunedError as error:
                if position is pages.start:
                    raise
                raise _goes_back_only_to(position.covered, error, position.place[1]) from None
            for entry in entries:
                if not period.lists(entry.version, entry.time):
                    return period.check_whole()
                yield entry
        return period.check_whole()

    def record_history(
        self,
        key: str,
        *,
        version: int | None = None,
        since: int = 0,
        from_time: int | datetime | None = None,
        to_time: int | datetime | None = None,
    ) -> Iterator[Versioned[bytes]]:
        """As `statement`, for a record."""
        name = pb.Key(record=check_name(key))
        for changed, stored in self._changes(
            name, self._period(version, since, from_time, to_time)
        ):
            yield Versioned(changed, as_record(stored))

    # Reading the history.

    def header(self, version: int | None = None) -> Header:
        return self._read_at(
            version,
            lambda node, seconds: self._reads.header(node, seconds, version),
            lambda header: header.version,
        )

    def extend(self, older: Header, version: int | None = None) -> Header:
        """Returns a later header, having checked that its history begins with that of `older`."""
        check_header(older)
        newer = self.header().version if version is None else version
        if version is None and newer < older.version:
            # One node may have committed it before a quorum has.
            read = partial(self._reads.extension, older=older, version=older.version)
            return self._nodes.ask(read, version=Existence.CLAIMED)
        return self._ask_at(
            newer, lambda node, seconds: self._reads.extension(node, seconds, older, newer)
        )

    def transaction(self, version: int, index: int) -> Transaction:
        check_unsigned(version)
        check_unsigned(index, bits=32)
        executed = self._ask_at(
            version, lambda node, seconds: self._reads.transaction(node, seconds, version, index)
        )
        return from_executed(version, index, executed)

    def receipt(self, sequence: int, *, client: str | None = None) -> Receipt | None:
        """Where a client, by default this one, used a sequence number. None if it has not."""
        check_unsigned(sequence)
        client = self.name if client is None else client
        key = pb.Key(client=check_name(client))
        try:
            self._nodes.ask(partial(self._require_used, key, sequence), version=Existence.KNOWN)
        except NotFoundError:
            return None
        return self._nodes.ask(
            lambda node, seconds: self._reads.receipt(node, seconds, client, sequence),
            version=Existence.KNOWN,
        )

    def block(self, version: int) -> Block:
        check_unsigned(version)
        self.header(version)  # Raises if the version is not committed, where a stream would wait.
        (block,) = self.blocks(version, version)
        return block

    def blocks(
        self,
        first: int | None = None,
        last: int | None = None,
        *,
        after: Header | None = None,
        account_prefix: str = "",
    ) -> Generator[Block, None, None]:
        """Every version from `first` to `last`, once and in order, waiting for each to commit.

        By default it starts after the version that is newest when it is called, and never ends.
        A `first` beyond the next version to commit raises NotYetCommittedError.
        To resume, give the header of the last block handled as `after`. If the ledger does not
        continue that header, as after a restore, it raises DivergedError or NotYetCommittedError.
        With `account_prefix`, blocks hold only ticks, and transactions that name such accounts.
        """
        if account_prefix != "":
            check_name(account_prefix)
        check_version(first)
        check_version(last)
        if after is not None:
            check_header(after)
            if first is not None:
                raise InvalidError("give either the first version or the header before it")
        return self._blocks(
            (after or self.header()) if first is None else first, last, account_prefix
        )

    def status(self) -> list[NodeStatus]:
        """Asks every node how it is."""
        return ask_each(self._status_of, self._nodes.all)

    def _require_used(self, client: pb.Key, sequence: int, node: Node, seconds: float) -> None:
        """A false node can prove an old version, and NotFoundError needs a second node's word."""
        check = self._freshness.expect(Mark.READ, seconds)
        try:
            version, (last,) = self._reads.values(node, seconds, [client], None)
        except NotFoundError:
            raise VerificationError("it gives no proof of the client's last sequence") from None
        check(version)
        if not 0 < sequence <= (as_number(last) or 0):
            raise NotFoundError(f"sequence {sequence} is unused at version {version}")

    def _ask_at(
        self, version: int | None, attempt: Callable[[Node, float], T], *, may_copy: bool = False
    ) -> T:
        check_version(version)
        ask = partial(self._nodes.ask, attempt, may_copy=may_copy)
        if version is None:
            return ask(version=Existence.KNOWN)
        try:
            return ask(version=Existence.UNKNOWN)
        except NotYetCommittedError:
            # That node may only be behind the others.
            is_committed = version <= self.header().version
            if not is_committed and version > self._freshness.newest(Mark.STREAMED):
                raise
        return ask(version=Existence.KNOWN if is_committed else Existence.CLAIMED)

    def _read_at(
        self,
        version: int | None,
        attempt: Callable[[Node, float], T],
        version_of: Callable[[T], int],
    ) -> T:
        if version is not None:
            return self._ask_at(version, attempt, may_copy=True)

        def attempt_fresh(node: Node, seconds: float) -> T:
            check = self._freshness.expect(Mark.READ, seconds)
            answer = attempt(node, seconds)
            check(version_of(answer))
            return answer

        return self._ask_at(None, attempt_fresh, may_copy=True)

    def _values(
        self, keys: Sequence[pb.Key], version: int | None
    ) -> tuple[int, list[bytes | None]]:
        return self._read_at(
            version,
            lambda node, seconds: self._reads.values(node, seconds, keys, version),
            lambda answer: answer[0],
        )

    def _read_paid(self, ids: Sequence[str], version: int) -> list[Paid | None]:
        return list(map(as_paid, self._values([pb.Key(payment=each) for each in ids], version)[1]))

    def _value(
        self, key: pb.Key, version: int | None, decode: Callable[[bytes | None], T | None]
    ) -> Versioned[T]:
        version, (stored,) = self._values([key], version)
        return Versioned(version, decode(stored))

    def _version_at(self, time: int, head: Header) -> tuple[VersionAt, Header | None] | None:
        ask = partial(self._reads.version_at, time=time, head=head)
        try:
            return self._ask_at(head.version, ask)
        except PrunedError:
            # History that is served while set aside has no link to the head. Since no node can do
            # better, a certificate of the present era counts, as for a read of that version.
            return self._ask_at(head.version, partial(ask, needs_link=False))

    def _period(
        self,
        version: int | None,
        since: int,
        from_time: int | datetime | None,
        to_time: int | datetime | None,
    ) -> Period:
        check_version(version)
        check_unsigned(since)
        earliest, latest = time_range(from_time, to_time)
        if version is not None and earliest == 0 and latest is None:
            return Period(since, version)

        def find() -> Period:
            head = self.header(version)
            period = Period(since, head.version, header_hash(head), earliest)
            return period.narrowed(latest, partial(self._version_at, head=head))

        if version is not None or latest is None or not has_passed(latest):
            return find()
        if (period := find()).open_at is None:
            return period
        try:
            self._ask_at(None, partial(self._reads.await_time, time=latest))
        except TallyfoldError:
            return replace(period, is_overdue=True)
        period = find()
        # Only a ledger without rules has no time after the wait.
        return replace(period, is_overdue=bool(period.open_at))

    def _changes(self, key: pb.Key, period: Period) -> Iterator[tuple[int, bytes | None]]:
        last, last_hash = period.newest, period.newest_hash
        read = partial(read_page, self._nodes, self._reads, key, period)
        while last >= period.since:
            # Where one node's history ends, this goes on to any that keeps more.
            try:
                page = self._ask_at(last, partial(read, last, last_hash))
            except PrunedError as error:
                if last == period.newest:
                    raise
                raise _goes_back_only_to(last + 1, error) from None
            for change in page.changes:
                if not period.lists(change[0], page.times.get(change[0])):
                    return period.check_whole()
                yield change
            last, last_hash = page.first - 1, page.parent
        return period.check_whole()

    def _blocks(
        self, start: int | Header, last: int | None, prefix: str
    ) -> Generator[Block, None, None]:
        with closing(Stream(self._nodes, self._reads, start, last, prefix)) as stream:
            while not stream.ended:
                header, executed = stream.read()
                self._freshness.note(Mark.STREAMED, header.version)
                yield block_of(header, executed)

    def _status_of(self, node: Node) -> NodeStatus:
        request = pb.GetStatusRequest()
        try:
            status = node.call("GetStatus", request, status_pb2.NodeStatus, self._status_seconds)
        except TallyfoldError as error:
            state = "denied" if isinstance(error, DeniedError) else "down"
            return NodeStatus(node.name, state, str(error), None)
        version = status.version if status.HasField("version") else None
        return NodeStatus(node.name, status.state, status.reason, version)

"""Two banks exchange euros for dollars, both legs or neither, and print the day's statement.

    pip install ./clients/python
    registrar=$(build/tallyfold keygen --role owner --dir registrar --name registrar)
    build/tallyfold cluster up --dir banks --validators 4 --rules 1 --registrar "$registrar"
    python examples/payment_versus_payment.py banks registrar/signing.key
    build/tallyfold cluster down --dir banks

It needs a new ledger. One process plays every party here. In life each keeps its own key.
"""

import sys
from datetime import UTC, datetime

from tallyfold import Batch, Client, DeniedError, Group, OpenAsset, SetOwner, SigningKey, Transfer


def swap(reference: str, euros: int, dollars: int) -> Group:
    legs = Transfer("A/eur", "B/eur", euros), Transfer("B/usd", "A/usd", dollars)
    return Group(legs, reference=reference)


class DealingDesk:
    """Bank B, which signs only the deals that it has agreed, and each under only one number."""

    def __init__(self, key: SigningKey, agreed: list[Group]) -> None:
        self.public_key = key.public_key
        self._key = key
        self._agreed = agreed
        self._numbers: dict[str, tuple[bytes, str, int]] = {}

    def sign(self, batch: Batch) -> bytes:
        # Between two processes, the batch would travel as `batch.to_bytes()`.
        for sequence, deal in enumerate(batch.operations, batch.first_sequence):
            if not isinstance(deal, Group) or deal not in self._agreed:
                raise ValueError("bank B has not agreed to this")
            number = batch.ledger, batch.client, sequence
            if self._numbers.setdefault(deal.reference, number) != number:
                raise ValueError("bank B has signed this deal before")
        return self._key.sign(batch)


def set_up(cluster: str, registrar: SigningKey, keys: dict[str, SigningKey]) -> None:
    """Gives each prefix its owner, and has the issuer E mint each bank's money."""
    owners = [SetOwner(prefix, 1, [key.public_key]) for prefix, key in keys.items()]
    accounts = [
        OpenAsset("A/eur", "E/EUR", 1000),
        OpenAsset("A/usd", "E/USD"),
        OpenAsset("B/eur", "E/EUR"),
        OpenAsset("B/usd", "E/USD", 500),
    ]
    with Client(cluster, name="/setup", signers=[registrar]) as ledger:
        (receipt,) = ledger.submit([Group([*owners, *accounts])], cosigners=list(keys.values()))
    if not receipt.ok:
        sys.exit(f"the set-up ended as {receipt.outcome.name}: is this a new ledger?")


def as_date(milliseconds: int | None) -> datetime:
    return datetime.fromtimestamp((milliseconds or 0) / 1000, UTC)


def print_statement(ledger: Client, account: str, opened: datetime, closed: datetime) -> None:
    print(f"\nStatement of {account}, from {opened:%F %T} to {closed:%F %T}")
    for entry in reversed(list(ledger.entries(account, from_time=opened, to_time=closed))):
        details = f"{entry.reference:5} {entry.counterparty or 'opening':8}"
        print(f"{as_date(entry.time):%T}  {details} {entry.amount:+6} {entry.balance:6}")


def main(cluster: str, registrar_key: str) -> None:
    keys = {prefix: SigningKey.generate() for prefix in "ABE"}
    set_up(cluster, SigningKey.load(registrar_key), keys)
    agreed = [swap("fx-1", 200, 220), swap("fx-2", 300, 330), swap("fx-3", 100, 110)]
    bank_b = DealingDesk(keys["B"], agreed)

    with Client(cluster, name="A/fx", signers=[keys["A"]]) as bank_a:
        midnight = as_date(bank_a.time().value).replace(hour=0, minute=0, second=0, microsecond=0)
        for deal in [*agreed, swap("fx-4", 1, 100), agreed[2]]:
            try:
                (receipt,) = bank_a.submit([deal], cosigners=[bank_b])
            except DeniedError:
                print(f"{deal.reference}: bank B did not sign, so nothing was sent")
                continue
            failure = f"leg {receipt.step} is {receipt.outcome.name.lower()}, so neither leg ran"
            print(f"{deal.reference}: {'settled' if receipt.ok else failure}")

        end_of_day = as_date(bank_a.time().value)
        for account in ("A/eur", "A/usd"):
            print_statement(bank_a, account, midnight, end_of_day)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])

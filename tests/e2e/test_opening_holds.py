"""No ledger is founded with a hold that could pay out an asset which it never took."""

import json

from harness import INVALID, tallyfold
from test_opening_file import Ledger


def account(name, asset="EUR"):
    return {"account": name, "balance": 0} | ({"asset": asset} if asset else {})


def hold(payer, payee, name="h"):
    return {"hold": name, "from": payer, "to": payee, "amount": 5, "expires": 1}


def file_of(lines):
    return "".join(json.dumps(line) + "\n" for line in lines).encode()


def test_a_hold_needs_two_accounts_of_one_asset(make_cluster):
    new = Ledger(lambda **options: make_cluster("--rules", 1, **options))
    sound = [account("hub"), account("dollars", "USD"), account("plain", None)]
    for number in range(5000):
        sound += [hold("hub", f"n{number}"), hold(f"n{number}", "hub"), account(f"n{number}")]
    for unsound, cause in [
        (hold("gone", "lost"), 'lacks the account "gone"'),
        (hold("gone", "hub"), 'lacks the account "gone"'),
        (hold("hub", "lost"), 'lacks the account "lost"'),
        (hold("hub", "dollars"), "is between two assets"),
        (hold("plain", "hub"), "is between two assets"),
    ]:
        new.open_with(file_of([*sound, unsound]))
        assert cause in new.refusal(INVALID)
    new.open_with(file_of(sound))
    tallyfold("config", "check", new.config)

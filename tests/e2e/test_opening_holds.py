"""No ledger is founded with a hold that could pay out an asset which it never took."""

import json

from harness import INVALID, tallyfold, wait_for
from test_opening_file import Ledger
from test_sync import wipe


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


def test_a_follower_takes_an_opening_state_as_it_was_founded(make_cluster):
    new = Ledger(lambda **options: make_cluster("--rules", 1, followers=1, **options))
    wipe(new.cluster, "f0")
    new.open_with(file_of([hold("gone", "lost")]))
    new.cluster.start("f0")
    wait_for(lambda: new.cluster.log("f0").count("listens on") == 2, "the follower to start")

"""The one table of what every client must do. test_client_scenarios.py runs it.

Each scenario starts with alice at 1,000 and bob at 0. A step is the name of a method of `Stage`,
its arguments, and the answer that it must give.
"""

from covers import public_key
from harness import open_account, transfer


def step(action):
    return lambda *arguments, gives=None, **options: (action, arguments, options, gives)


# What the client does. A stream gives the amounts of the next credits.
submit, settle, balance, stream = map(step, ("submit", "settle", "balance", "stream"))
hurry = step("hurry")  # Its reads then give each node so many seconds at first.
# What happens to the network.
kill, renew, go_back, rival = map(step, ("kill", "renew", "go_back", "rival"))
pause, resume = map(step, ("pause", "resume"))
add_validator, remove, put_back = map(step, ("add_validator", "remove", "put_back"))
# What the nodes do to the client. `pass_on` gives the ledger each request that they have seen.
one_node, all_nodes, behave, pass_on = map(step, ("one_node", "all_nodes", "behave", "pass_on"))


def pay(amount):
    return transfer("alice", "bob", amount)


def group(*steps):
    return {"group": {"reference": "inv-7", "steps": list(steps)}}


def mint(account, asset, amount):
    return {"open_asset": {"account": account, "asset": asset, "balance": amount}}


def on_hold(action, id, **fields):
    return {action: {"id": id, "from": "alice", "to": "bob", **fields}}


OK = ["ok"]
OWNER = {"owner": {"prefix": "A", "threshold": 2, "keys": [public_key("A"), public_key("B")]}}
REGISTER = submit([open_account("A/x", 50), OWNER], name="/setup", signers="R", gives=OK * 2)
SPEND = [transfer("A/x", "bob", 5)]
SIGNED = {"name": "A/pay", "signers": "AB"}
MIDWAY = [submit([pay(1)], gives=OK), stream(1, gives=[1]), submit([pay(2)], gives=OK)]

SCENARIOS = {
    "outcomes": [
        submit([pay(1), pay(5000), open_account("bob", 0)], gives=["ok", "short", "exists"]),
        balance("bob", gives=1),
        balance("nobody", gives=None),
    ],
    "a replay pays nobody twice": [
        submit([pay(1)], first=1, gives=OK),
        submit([pay(1), pay(2)], first=1, gives=OK * 2),
        submit([pay(1), pay(2)], first=1, gives=OK * 2),
        balance("bob", gives=3),
    ],
    "a replay in conflict runs nothing": [
        rival([pay(1)]),
        submit([pay(2), pay(4)], first=1, gives="conflict"),
        balance("bob", gives=1),
    ],
    "an early replay waits for its gap": [
        submit([pay(2)], first=2, gives="in doubt"),
        submit([pay(1)], first=1, gives=OK),
        settle(gives=OK),
        balance("bob", gives=3),
    ],
    "killed nodes": [
        each
        for number in range(4)
        for each in (
            kill(f"v{number}"),
            submit([pay(1)], first=number + 1, gives=OK),
            balance("bob", gives=number + 1),
        )
    ],
    "paused nodes are left before an attempt's time is up": [
        each
        for number in range(4)
        for each in (
            pause(f"v{number}"),
            balance("bob", gives=number),
            submit([pay(1)], first=number + 1, gives=OK),
            resume(f"v{number}"),
        )
    ],
    "renewed certificates": [renew(), submit([pay(1)], gives=OK), balance("bob", gives=1)],
    "the validators change": [
        submit([pay(1)], first=1, gives=OK),
        add_validator(),
        submit([pay(2)], first=2, gives=OK),
        # Every validator that the client has met now leaves, so only the stubs can tell it more.
        add_validator(),
        remove("v0"),
        remove("v1"),
        balance("bob", gives=3),
        submit([pay(2), pay(4)], first=2, gives=OK * 2),
        balance("bob", gives=7),
    ],
    "a doubt and a stream cross a change of the validators": [
        submit([pay(1)], gives=OK),
        stream(1, gives=[1]),
        submit([pay(4)], first=3, gives="in doubt"),
        add_validator(),
        remove("v0"),
        submit([pay(2)], first=2, gives=OK),
        settle(gives=OK),
        stream(2, gives=[2, 4]),
    ],
    "a lost reply is retried": [
        one_node("drops_reply"),
        submit([pay(1)], gives=OK),
        balance("bob", gives=1),
    ],
    "a doubt blocks until it is settled": [
        all_nodes("outlasts_call"),
        submit([pay(1)], gives="in doubt"),
        behave(),
        submit([pay(2)], gives="blocked"),
        settle(gives=OK),
        submit([pay(4)], gives=OK),
        balance("bob", gives=5),
    ],
    "a rival takes the number of a doubt": [
        all_nodes("holds_request"),
        submit([pay(1)], gives="in doubt"),
        behave(),
        rival([pay(2)]),
        settle(gives="conflict"),
        balance("bob", gives=2),
    ],
    "a refusal that was given up never runs": [
        all_nodes("refuses"),
        submit([pay(1)], gives="refused"),
        behave(),
        settle(gives="denied"),
        pass_on(),
        submit([pay(2)], gives=OK),
        balance("bob", gives=2),
    ],
    "a false refusal is found to have run": [
        all_nodes("refuses"),
        submit([pay(1)], gives="refused"),
        behave(),
        pass_on(),
        settle(gives=OK),
        balance("bob", gives=1),
    ],
    "false receipts": [
        one_node("calls_it_ok"),
        submit([pay(5000)], gives=["short"]),
        one_node("calls_a_copy_a_conflict"),
        submit([pay(1)], gives=OK),
        one_node("forges_leaf"),
        submit([pay(5000)], gives=["short"]),
        one_node("points_at_another"),
        submit([pay(5000)], gives=["short"]),
        one_node("sends_second_alone"),
        submit([pay(2), pay(4)], gives=OK * 2),
        balance("bob", gives=7),
    ],
    "false reads": [
        submit([pay(7)], gives=OK),
        *(
            each
            for lie in ("forges_balance", "forges_vote", "drops_votes", "answers_from_the_past")
            for each in (one_node(lie), balance("bob", gives=7))
        ),
        one_node("proves_another_absent"),
        balance("bob", gives=7),
        all_nodes("forges_balance"),
        balance("bob", gives="false"),
    ],
    "a stream resumes past lies and breaks": [
        *(submit([pay(amount), pay(amount)], gives=OK * 2) for amount in (1, 2, 3, 4)),
        one_node("omits_transaction"),
        stream(2, gives=[1, 1]),
        one_node("breaks_stream"),
        stream(4, gives=[2, 2, 3, 3]),
        all_nodes("omits_transaction"),
        stream(2, gives="false"),
    ],
    "going back ends a doubt that follows a lost payment": [
        submit([pay(1)], gives=OK),
        stream(1, gives=[1]),
        all_nodes("holds_request"),
        submit([pay(2)], gives="in doubt"),
        behave(),
        go_back(),
        settle(gives="went back"),
        submit([pay(4)], gives=OK),
        pass_on(),
        balance("bob", gives=4),
        stream(1, gives="went back"),
    ],
    "putting every machine back ends it too": [
        submit([pay(1)], gives=OK),
        all_nodes("holds_request"),
        submit([pay(2)], gives="in doubt"),
        behave(),
        put_back(),
        settle(gives="went back"),
        submit([pay(4)], gives=OK),
        pass_on(),
        balance("bob", gives=4),
    ],
    "going back ends a signed doubt whose owner it loses": [
        REGISTER,
        submit([pay(1)], **SIGNED, gives=OK),
        all_nodes("holds_request"),
        submit([pay(2)], **SIGNED, gives="in doubt"),
        behave(),
        go_back(),
        settle(gives="went back"),
        pass_on(),
        balance("bob", gives=0),
    ],
    "a caller that chooses numbers keeps its gap, and so its doubt": [
        submit([pay(1)], first=1, gives=OK),
        all_nodes("holds_request"),
        submit([pay(2)], gives="in doubt"),
        behave(),
        go_back(),
        settle(gives="in doubt"),
        submit([pay(1)], first=1, gives=OK),
        pass_on(),
        settle(gives=OK),
        balance("bob", gives=3),
    ],
    "a replay in doubt lets its gap be filled": [
        submit([pay(1)], first=1, gives=OK),
        all_nodes("holds_request"),
        submit([pay(2)], first=2, gives="in doubt"),
        behave(),
        go_back(),
        settle(gives="in doubt"),
        submit([pay(1)], first=1, gives=OK),
        settle(gives=OK),
        balance("bob", gives=3),
    ],
    "a replay that is tried again settles": [
        all_nodes("holds_request"),
        submit([pay(1)], first=1, gives="in doubt"),
        submit([pay(1)], first=1, gives="in doubt"),
        behave(),
        settle(gives=OK),
        balance("bob", gives=1),
    ],
    "one node's refusal does not end a read": [
        all_nodes("calls_read_invalid_while_others_are_away"),
        balance("bob", gives=0),
    ],
    "a stream leaves a node that never ends a version": [
        *MIDWAY,
        hurry(1),
        one_node("never_ends_version"),
        stream(1, gives=[2]),
    ],
    "a stream waits for a slow version": [
        *MIDWAY,
        hurry(0.2),
        all_nodes("takes_two_seconds"),
        stream(1, gives=[2]),
    ],
    "a doubt that is still in order runs once in the next era": [
        all_nodes("outlasts_call"),
        submit([pay(1)], gives="in doubt"),
        behave(),
        go_back(),
        settle(gives=OK),
        balance("bob", gives=1),
    ],
    "groups, assets and holds": [
        submit([mint("eur", "EUR", 9)], name="/setup", signers="R", gives=OK),
        submit([group(pay(1), transfer("eur", "bob", 1))], first=1, gives=["wrong_asset at 1"]),
        submit(
            [on_hold("hold", id, amount=9, expires=2**62) for id in "gh"], first=2, gives=OK * 2
        ),
        balance("alice", gives=982),
        submit([group(on_hold("post", "g", amount=7), on_hold("void", "h"))], first=4, gives=OK),
        balance("alice", gives=993),
        balance("eur", gives=9),
    ],
    "signed batches": [
        REGISTER,
        submit(SPEND, gives=["unauthorized"]),
        submit(SPEND, name="A/pay", gives="unsigned"),
        submit(SPEND, **SIGNED, gives=OK),
        submit(SPEND * 2, **SIGNED, first=1, gives=OK * 2),
        balance("bob", gives=10),
    ],
    "signed batches through false nodes": [
        REGISTER,
        one_node("misplaces_cover"),
        submit(SPEND, **SIGNED, gives=OK),
        one_node("sends_second_alone"),
        submit(SPEND, **SIGNED, gives=OK),
        one_node("drops_reply"),
        submit(SPEND, **SIGNED, gives=OK),
        all_nodes("refuses"),
        submit(SPEND, **SIGNED, gives="refused"),
        behave(),
        settle(gives="denied"),
        pass_on(),
        balance("bob", gives=15),
    ],
    "a refusal that nobody signed is given up": [
        REGISTER,
        all_nodes("refuses"),
        submit(SPEND, name="A/pay", gives="refused"),
        behave(),
        settle(gives="denied"),
        pass_on(),
        balance("bob", gives=0),
    ],
    "a filtered stream": [
        REGISTER,
        submit([*[pay(1)] * 11, transfer("alice", "A/x", 2), *[pay(1)] * 6], gives=OK * 18),
        submit([pay(1), transfer("alice", "A/x", 3)], gives=OK * 2),
        stream(1, prefix="A/", gives=[2]),
        stream(1, prefix="A/", gives=[3]),
        submit([pay(1), group(transfer("alice", "A/x", 4))], gives=OK * 2),
        all_nodes("ignores_prefix"),
        stream(1, prefix="A/", gives=[4]),
    ],
}

"""Settlement rules 1, through block files, the commands and the API."""

import json
import time

import grpc
import pytest
from covers import cover, public_key, sha256, string, varint
from harness import (
    DENIED,
    EXISTS,
    INVALID,
    MISMATCH,
    NOT_FOUND,
    ROOT,
    block_lines,
    json_lines,
    tallyfold,
    transfer,
)
from tallyfold._coding import header_leaf
from tallyfold._messages import from_header
from tallyfold.v1 import ledger_pb2 as pb
from test_opening_file import Ledger
from test_readers import SERVICE, Connection

RULES = ("--rules", 1, "--registrar", public_key("R"))
EXAMPLE = [line["txns"] for line in json_lines((ROOT / "examples/settlement.jsonl").read_text())]
NEVER = 2**62
HOLD = {"id": "h", "from": "A/eur", "to": "B/eur"}


def group(*steps, reference=""):
    return {"group": {"reference": reference, "steps": list(steps)}}


def numbered(client, first, *operations):
    return [{**each, "client": client, "sequence": first + i} for i, each in enumerate(operations)]


def swap(euros, dollars):
    return group(transfer("A/eur", "B/eur", euros), transfer("B/usd", "A/usd", dollars))


def outcomes(receipts):
    return [each["outcome"] + str(each.get("step", "")) for each in receipts]


def replay(data, blocks, *options, code=0):
    return tallyfold("replay", "--data", data, *options, "-", input=block_lines(blocks), code=code)


@pytest.fixture
def keys(tmp_path):
    files = {label: tmp_path / f"{label}.key" for label in "ABER"}
    for label, file in files.items():
        file.touch(0o600)
        file.write_text(sha256(label.encode()).hex())
    return files


@pytest.fixture
def banks(make_cluster, keys):
    """One validator, after the example's first two lines."""
    cluster = make_cluster(*RULES, validators=1)
    for block, signers in zip(EXAMPLE, ("R", "ABE"), strict=False):
        signing = [part for label in signers for part in ("--sign", keys[label])]
        assert outcomes(cluster.submit([block[-1:]], *signing)) == ["ok"]
    return cluster


def test_the_example_is_signed_as_documented_and_replays_to_the_vectors(tmp_path):
    labels = {public_key(label): label for label in "ABER"}
    for block in EXAMPLE:
        for index, each in enumerate(block):
            if fields := each.get("cover"):
                batch = block[index + 1 :][: fields["count"]]
                assert each == cover(
                    [labels[key] for key in fields["keys"]], batch, fields["expires"]
                )
    printed = json_lines(replay(tmp_path / "data", EXAMPLE[:8], *RULES).stdout)
    for other in ((), RULES[:2]):
        assert "was made with" in replay(tmp_path / "data", EXAMPLE, *other, code=MISMATCH).stderr
    printed += json_lines(replay(tmp_path / "data", EXAMPLE, *RULES).stdout)
    assert [line["failed"] for line in printed] == [0, 0, 4, 1, 3, 1, 1, 1, 0, 2, 2]
    vectors = json_lines((ROOT / "conformance/vectors.jsonl").read_text())
    headers = [line["header"] for line in vectors if "header" in line][1:]
    for line, header in zip(printed, headers[: len(EXAMPLE)], strict=True):
        assert line["state_root"] + line["accumulator_root"] in header


def test_malformed_operations_are_refused_by_name(tmp_path):
    pay = transfer("a", "b", 1)
    many = [public_key(str(i)) for i in range(17)]

    def owner(prefix="A", threshold=1, keys=many[:1]):
        return {"owner": {"prefix": prefix, "threshold": threshold, "keys": keys}}

    for operation, cause in [
        (group(), "1 to 256 steps"),
        (group(*[pay] * 257), "1 to 256 steps"),
        (group(pay, group(pay)), "step 1: a step cannot be a group"),
        (group(*numbered("c", 1, pay)), "no client or sequence"),
        (group(pay, reference="r" * 129), "limit of 128"),
        (numbered("c", 1, {"tick": {"time": 1}})[0], "no client or sequence"),
        ({"open_asset": {"account": "a", "asset": "", "balance": 0}}, '"asset" is empty'),
        ({"void": {**HOLD, "amount": 1}}, 'unknown field "amount"'),
        (owner("A/b"), "slash"),
        (owner(threshold=2), "threshold"),
        (owner(keys=many), "limit of 16"),
        (owner(keys=many[:1] * 2), "twice"),
        (owner(keys=["ab"]), "32 bytes"),
        ({"cover": {"count": 1, "expires": 1, "keys": many[:1], "signatures": []}}, "0 signatures"),
    ]:
        assert cause in replay(tmp_path / "data", [[operation]], *RULES, code=INVALID).stderr
    assert (
        "needs settlement rules 1"
        in replay(tmp_path / "plain", [[group(pay)]], code=INVALID).stderr
    )

    # A long line is scanned before it is parsed, and the largest groups must pass that.
    hold = {"hold": {**HOLD, "amount": 2**64 - 1, "expires": 2**64 - 1}}
    write = {"write": {"puts": [{"key": str(i), "value": ""} for i in range(40_000)]}}
    large = [
        [group(*[hold] * 256)] * 60,
        [group(*[owner(keys=many[:16])] * 256)] * 4,
        [group(write)],
    ]
    assert len(json_lines(replay(tmp_path / "data", large, *RULES).stdout)) == 3


def test_replay_takes_a_long_asset_only_in_blocks_that_fit_its_memory(tmp_path):
    def opened(asset, *names):
        return [{"open_asset": {"account": n, "asset": asset, "balance": 10**6}} for n in names]

    blocks = [
        [group(*opened("x" * 4096, "a", "b")), *opened("y" * 64, "c", "d")],
        [transfer("a", "b", 1)] * 300 + [transfer("c", "d", 1)] * 20_000,
        [transfer("a", "b", 1)] * 20_000,
    ]
    for failed in ([0, 0], []):
        run = replay(tmp_path / "data", blocks, "--rules", 1, "--memory", "128MiB", code=INVALID)
        assert [line["failed"] for line in json_lines(run.stdout)] == failed
        assert "line 3: the long assets" in run.stderr


def test_only_an_owner_pays_and_a_rerun_pays_nobody_twice(banks, keys):
    file = [[transfer("A/eur", "B/eur", 10), transfer("A/eur", "A/usd", 1), swap(1, 1)]]
    assert outcomes(banks.submit(file, "--client", "A/pay", code=DENIED)) == ["unsigned"] * 3
    assert outcomes(banks.submit(file)) == ["unauthorized", "unauthorized", "unauthorized0"]
    for client, code in [("A/pay", DENIED), ("F/pay", DENIED), ("pay", INVALID)]:
        refused = banks.run(
            "submit",
            "--client",
            client,
            "--sign",
            keys["B"],
            "-",
            input=block_lines(file),
            code=code,
        )
        assert "nothing was sent" in refused.stderr

    signing = ("--client", "A/pay", "--sign", keys["A"])
    first = banks.submit(file, *signing)
    assert outcomes(first) == ["ok", "wrong_asset", "unauthorized1"]
    more = [transfer("A/eur", "B/eur", 1)] * 5100
    again = banks.submit([*file, more], *signing)
    assert again[:3] == [{**each, "replayed": True} for each in first]
    assert outcomes(again[3:]) == ["ok"] * 90 + ["short"] * 5010
    assert json.loads(banks.run("receipt", "--json", "A/pay", 3).stdout) == first[2]
    shown = banks.run("transaction", "--json", "--prove", first[2]["version"], first[2]["index"])
    assert json.loads(shown.stdout)["transaction"] == numbered("A/pay", 3, swap(1, 1))[0]
    assert (
        banks.get("account", "B/eur", "--prove").items()
        >= {"balance": 100, "asset": "E/EUR"}.items()
    )


def test_two_banks_cosign_a_swap_with_a_new_key(banks, keys, tmp_path):
    new = tallyfold(
        "keygen", "--role", "owner", "--dir", tmp_path / "b", "--name", "B"
    ).stdout.strip()
    rotation = {"owner": {"prefix": "B", "threshold": 1, "keys": [new]}}
    assert outcomes(banks.submit([[rotation]], "--client", "B/keys", "--sign", keys["B"])) == ["ok"]
    assert banks.get("owner", "B", "--prove")["keys"] == [new]

    def sign(text, key, *options, code=0):
        genesis = banks.directory / "genesis.toml"
        return tallyfold(
            "sign", "--genesis", genesis, "--key", key, *options, "-", input=text, code=code
        ).stdout

    def submit(text, code=0):
        return json_lines(banks.run("submit", "-", input=text, code=code).stdout)

    half = sign(
        block_lines([numbered("A/fx", 1, swap(20, 60), swap(20, 30))]), keys["A"], "--cosigner", new
    )
    assert outcomes(submit(half, code=DENIED)) == ["unauthorized", "unsigned", "unsigned"]
    sign(half, keys["B"], code=INVALID)
    whole = sign(half, tmp_path / "b/signing.key")
    cut = json.loads(whole)["txns"]
    submit(block_lines([cut[:2], cut[2:]]), code=INVALID)
    first = submit(whole)
    assert outcomes(first) == ["ok", "short1", "ok"]
    assert submit(whole, code=EXISTS) == [{**each, "replayed": True} for each in first]
    assert [banks.balance(name) for name in ("A/eur", "B/eur", "A/usd", "B/usd")] == [
        80,
        20,
        30,
        20,
    ]


def test_a_signed_batch_may_cost_as_much_as_a_block(make_cluster, keys):
    cluster = make_cluster(*RULES, "--memory", "256MiB", validators=1)
    batch = numbered("/setup", 1, *[transfer("A/eur", "B/eur", 1)] * 60_000)
    signing = ("--genesis", cluster.directory / "genesis.toml", "--key", keys["R"])
    signed = tallyfold("sign", *signing, "-", input=block_lines([batch])).stdout
    assert len(cluster.submit([json_lines(signed)[0]["txns"]])) == 60_001


def test_time_expires_holds_and_finds_versions(banks, keys):
    def time_at(version):
        return banks.run("get", "--json", "--prove", "time", "--version", version)

    def version_at(moment):
        return json.loads(banks.run("version-at", "--json", moment).stdout)

    before = time.time_ns() // 10**6
    late = {"hold": {**HOLD, "amount": 5, "expires": before - 600_000}}
    held = {"hold": {**HOLD, "amount": 5, "expires": before + 3_600_000}}
    assert outcomes(banks.submit([[late, held]], "--client", "A/c", "--sign", keys["A"])) == [
        "expired",
        "ok",
    ]
    of_hold = ("hold", "h", "--from", "A/eur", "--to", "B/eur")
    assert banks.get(*of_hold, "--prove")["amount"] == 5
    banks.submit([[{"post": {**HOLD, "amount": 3}}]], "--client", "B/c", "--sign", keys["B"])
    changes = json_lines(banks.run("statement", "--json", *of_hold).stdout)
    assert [each["found"] for each in changes] == [False, True]

    newest = changes[0]["version"]
    times = [json.loads(time_at(version).stdout)["time"] for version in range(1, newest + 1)]
    for moment in [each + offset for each in times for offset in (-1, 0)]:
        assert version_at(moment)["version"] == sum(each <= moment for each in times)
    assert version_at("2001-01-01T00:00:00+01:00") == {"version": 0, "time": 0, "final": True}
    assert version_at(NEVER) == {"version": newest, "time": times[-1], "final": False}


def test_a_signer_whose_clock_is_behind_renews_its_cover(make_cluster, keys):
    ledger = Ledger(lambda **options: make_cluster(*RULES, **options))
    ledger.open_with(json.dumps({"time": 2**50}).encode())
    ledger.start()
    mint = [[{"open": {"account": "a", "balance": 1}}]]
    assert outcomes(ledger.cluster.submit(mint, "--client", "/c", "--sign", keys["R"])) == ["ok"]


def test_entries_name_each_steps_counterparty(banks, keys):
    steps = group(
        {"hold": {**HOLD, "amount": 9, "expires": NEVER}},
        {"open_asset": {"account": "A/new", "asset": "E/EUR", "balance": 0}},
        transfer("A/eur", "A/new", 4),
        {"post": {**HOLD, "amount": 7}},
        transfer("A/new", "A/eur", 1),
        reference="inv-7",
    )
    banks.submit([[steps]], "--client", "A/c", "--sign", keys["A"], "--sign", keys["B"])
    lines = json_lines(banks.run("statement", "--entries", "--json", "account", "A/eur").stdout)
    fields = ("amount", "counterparty", "balance", "reference")
    assert [tuple(map(line.get, fields)) for line in lines] == [
        (1, "A/new", 90, "inv-7"),
        (2, "B/eur", 89, "inv-7"),
        (-4, "A/new", 87, "inv-7"),
        (-9, "B/eur", 91, "inv-7"),
        (100, None, 100, None),
    ]


def refusal(node, method, request):
    with pytest.raises(grpc.RpcError) as caught:
        node.channel.unary_unary(SERVICE + method)(request)
    assert caught.value.code() == grpc.StatusCode.INVALID_ARGUMENT
    return caught.value.details()


def test_a_node_refuses_unknown_fields_ticks_and_what_its_state_has_no_rules_for(make_cluster):
    cluster = make_cluster(validators=1)
    cluster.submit([[transfer("a", "b", 1)]])
    node = Connection(cluster)
    unknown = varint(99 << 3) + b"\x01"
    pay = pb.Transfer(**transfer("a", "b", 1)["transfer"]).SerializeToString()
    for method, request in [
        ("Submit", b"\x0a" + string(b"\x12" + string(pay + unknown))),
        ("Submit", b"\x0a" + string(b"\x12" + string(pay) + b"\x20\x01")),  # A number for a name.
        ("Submit", b"\x0a" + string(b"\x12" + string(pay)) + unknown),
        ("GetBatch", unknown),
        ("GetBatch", b"\x0a" + string(b"\x0a\x01a" + unknown)),
        ("GetHeader", unknown),
    ]:
        assert "unknown field" in refusal(node, method, request)
    for operation, cause in [
        ({"tick": {"time": 1}}, "no tick"),
        (group({"open_asset": {"account": "a", "asset": "x" * 65, "balance": 0}}), "limit of 64"),
        (swap(1, 1), "needs settlement rules 1"),
    ]:
        request = pb.SubmitRequest(transactions=[operation], as_block=True)
        assert cause in refusal(node, "Submit", request.SerializeToString())
        assert (
            cause
            in cluster.run("submit", "-", input=block_lines([[operation]]), code=INVALID).stderr
        )
    cluster.run("version-at", 5, code=NOT_FOUND)
    assert node.call("GetHeader").version == 1


def test_a_filtered_stream_proves_what_it_sends(banks):
    block = [transfer("x", "y", 1 + i) for i in range(1500)]
    wanted = {0: transfer("B/eur", "x", 1), 1: swap(1, 1), 1200: {"void": HOLD}}
    for index, operation in wanted.items():
        block[index] = operation
    version = banks.submit([block])[0]["version"]
    node = Connection(banks)
    (part,) = node.subscribe(
        from_version=version, to_version=version, prove=True, account_prefix="B/"
    )
    size = part.parent.accumulator_size
    sizes = [1 << bit for bit in reversed(range(64)) if size >> bit & 1]
    peaks = list(zip(sizes, part.parent_frontier, strict=True))

    def append(count, root):
        nonlocal size
        size += count
        while peaks and peaks[-1][0] == count:
            count, root = 2 * count, sha256(b"\x01" + peaks.pop()[1] + root)
        peaks.append((count, root))

    append(1, sha256(b"\0" + header_leaf(from_header(part.parent))))
    sent = []
    for each in part.transactions:
        if each.HasField("skipped"):
            end = size + each.skipped.count
            for root in each.skipped.subtrees:
                append(min(size & -size, 1 << (end - size).bit_length() - 1), root)
            assert size == end
        else:
            sent.append(size - part.parent.accumulator_size - 1)
            proved = node.call("GetTransaction", version=version, index=sent[-1], prove=True)
            assert proved.executed == each
            append(1, sha256(b"\0" + proved.leaf))
    assert sent == [0, *(1 + index for index in wanted)]
    root = peaks.pop()[1]
    while peaks:
        root = sha256(b"\x01" + peaks.pop()[1] + root)
    assert root == part.header.accumulator_root
    assert part.ByteSize() < 4000


def test_an_export_opens_a_ledger_with_the_same_rules_only(banks, keys, make_cluster):
    held = {"hold": {**HOLD, "amount": 5, "expires": NEVER}}
    banks.submit([[held]], "--client", "A/c", "--sign", keys["A"])
    text = banks.run("export").stdout
    lines = {next(iter(json.loads(line))): line for line in text.splitlines()}
    assert sorted(lines) == ["account", "client", "hold", "owner", "rules", "time"]

    plain = Ledger(make_cluster)
    for kind in lines.keys() - {"client"}:
        plain.open_with(lines[kind].encode())
        assert "genesis" in plain.refusal(INVALID)

    new = Ledger(lambda **options: make_cluster(*RULES, **options))
    new.open_with(json.dumps({"account": "a", "balance": 0, "asset": "x" * 65}).encode())
    assert "limit of 64" in new.refusal(INVALID)
    stray_line = '{"hold":"x","from":"gone","to":"B/eur","amount":9,"expires":1}'
    new.open_with(f"{text}{stray_line}\n".encode())
    assert 'lacks the account "gone"' in new.refusal(INVALID)
    new.open_with(text.encode())
    new.start()
    assert new.cluster.run("export").stdout == text
    ending = [[{"void": HOLD}]]
    assert outcomes(new.cluster.submit(ending, "--client", "B/c", "--sign", keys["B"])) == ["ok"]
    assert new.cluster.balance("A/eur") == 100


def test_a_load_says_that_it_cannot_mint_under_a_registrar(make_cluster):
    cluster = make_cluster(*RULES, validators=1)
    refused = cluster.run("load", "--accounts", 10, "--clients", 1, code=DENIED)
    assert "a load signs nothing" in refused.stderr


def test_a_load_signs_its_requests_with_the_registrars_key(make_cluster, keys):
    cluster = make_cluster(*RULES, validators=1)
    load = ("load", "--accounts", 10, "--clients", 2, "--batch", 7, "--seconds", 0.3, "--json")
    summary = json.loads(cluster.run(*load, "--sign", keys["R"]).stdout)
    assert summary["transactions"] >= 7
    assert summary["failed"] == 0
    refused = cluster.run(*load, "--sign", keys["A"], code=DENIED)
    assert "the registrar's keys" in refused.stderr

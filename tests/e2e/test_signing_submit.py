"""`submit` ends well only if all that it signed has run, and can resume a signed file."""

import pytest
from covers import cover, public_key, sha256
from harness import (
    DENIED,
    INVALID,
    PATIENCE_SECONDS,
    PRUNED,
    block_lines,
    json_lines,
    open_account,
    transfer,
)
from test_payments import prune_past

PAY = transfer("A/cash", "bob", 1)


def key_file(cluster, label):
    file = cluster.directory / f"{label}.key"
    file.touch(0o600)
    file.write_text(sha256(label.encode()).hex())
    return file


def owner(prefix, label):
    return {"owner": {"prefix": prefix, "threshold": 1, "keys": [public_key(label)]}}


def own(client, *numbers, operation=PAY):
    return [operation | {"client": client, "sequence": number} for number in numbers]


def outcomes(cluster, lines, *options, code=0):
    patience = ("--timeout", f"{PATIENCE_SECONDS}s")
    done = cluster.run("submit", "-", *patience, *options, input=block_lines([lines]), code=code)
    return [line["outcome"] for line in json_lines(done.stdout)]


def signed(cluster, label, lines, code=0):
    return outcomes(cluster, lines, "--sign", key_file(cluster, label), code=code)


@pytest.fixture
def ledger(make_cluster):
    rules = ("--rules", 1, "--registrar", public_key("R"))
    cluster = make_cluster(*rules, "--retain", 20, validators=1)
    setup = [open_account("A/cash", 100), open_account("bob", 0), owner("A", "A")]
    cluster.submit([setup], "--client", "/setup", "--sign", key_file(cluster, "R"))
    return cluster


def test_nothing_is_sent_for_a_client_that_the_keys_cannot_sign_for(ledger):
    assert signed(ledger, "wrong", own("A/pay", 1, 2), DENIED) == []
    assert signed(ledger, "A", own("A/pay", 1) + own("B/pay", 1), DENIED) == ["ok"]
    assert not ledger.get("client", "B/pay")["found"]


def test_a_file_may_set_the_owner_that_its_later_lines_need(ledger):
    lines = own("/more", 1, operation=owner("B", "R"))
    lines += own("B/pay", 1, operation=open_account("B/cash", 0))
    assert signed(ledger, "R", lines) == ["ok", "ok"]


def test_a_key_that_is_replaced_partway_ends_the_run_as_denied(ledger):
    lines = own("A/keys", 1, operation=owner("A", "new")) + own("A/pay", 1)
    assert signed(ledger, "A", lines, DENIED) == ["ok", "unsigned"]


def test_a_repeated_line_leaves_no_later_one_unsigned(ledger):
    assert signed(ledger, "A", own("A/pay", 1, 2, 2, 3, 1, 2, 3, 4)) == ["ok"] * 8
    assert ledger.balance("bob") == 4


def test_a_gap_that_leaves_lines_unsigned_is_an_error(ledger):
    assert signed(ledger, "A", own("A/pay", 1, 3), INVALID) == ["ok", "unsigned"]


def test_a_signed_file_is_resumed_after_its_start_is_pruned(ledger):
    first, second = (
        [cover("A", batch, 2**62), *batch] for batch in (own("A/pay", 1, 2), own("A/pay", 3))
    )
    assert outcomes(ledger, first) == ["ok"] * 3
    prune_past(ledger, "A/pay", 2)
    assert outcomes(ledger, first + second, code=PRUNED) == []
    assert outcomes(ledger, first + second, "--resume-after", 3) == [None] * 3 + ["ok"] * 2
    assert ledger.balance("bob") == 3

"""`submit` ends well only if every outcome is final, and can resume a signed file."""

import select

import pytest
from covers import LEDGER, cover, public_key, sha256
from harness import (
    DENIED,
    INVALID,
    MISMATCH,
    PATIENCE_SECONDS,
    PRUNED,
    UNAVAILABLE,
    block_lines,
    json_lines,
    open_account,
    spawn,
    tallyfold,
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
    rules = ("--ledger", LEDGER, "--rules", 1, "--registrar", public_key("R"))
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


def test_signing_a_file_again_pays_its_plain_lines_once(ledger):
    batch, plain = own("A/pay", 1), open_account("new", 0)
    late = outcomes(ledger, [cover("A", batch, 1), *batch, plain], code=DENIED)
    assert late == ["expired", "unsigned", "ok"]
    assert outcomes(ledger, [cover("A", batch, 2**62), *batch, plain]) == ["ok"] * 3


def test_nothing_is_sent_after_a_conflict_in_a_signed_batch(ledger):
    signed(ledger, "A", own("A/pay", 1))
    reused = own("A/pay", 1, operation=transfer("A/cash", "bob", 2))
    lines = block_lines([[cover("A", reused, 2**62), *reused, open_account("new", 0)]])
    assert "replayed" not in ledger.run("submit", "-", input=lines, code=MISMATCH).stdout
    assert ledger.balance("new") is None


@pytest.mark.parametrize("gives_up", [True, False])
@pytest.mark.parametrize("how", ["--sign", "--as-blocks"])
def test_a_run_stops_if_going_back_gives_up_its_lines(ledger, tmp_path, cleanup, how, gives_up):
    file, backups = tmp_path / "file.jsonl", tmp_path / "backups"
    ledger.run("backup", "create", "--to", backups)
    file.write_text(block_lines([[transfer("bob", "bob", 0)] * 5000, [open_account("last", 0)]]))
    options = [how, key_file(ledger, "A"), "--client", "A/pay"] if how == "--sign" else [how]
    options += ["--cluster", ledger.directory, "--timeout", f"{PATIENCE_SECONDS}s"]
    run = spawn("submit", *options, file)
    cleanup.callback(run.kill)
    # The first request's lines fill the pipe, which holds the run before its second.
    assert select.select([run.stdout], [], [], PATIENCE_SECONDS)[0]
    version = 1 if gives_up else ledger.converge()["version"]
    if not gives_up:
        ledger.run("backup", "create", "--to", backups)
    ledger.down()
    back = ("--go-back", "--version", version, "--yes", "--last-copy")
    ledger.run("restore", "--from", backups, "--node", "v0", *back)
    tallyfold("permit", "--config", ledger.directory / "v0/node.toml", "--version", version)
    ledger.up()
    ledger.submit([[]] * 5, "--as-blocks")
    errors = run.communicate(timeout=PATIENCE_SECONDS)[1]
    expected = (UNAVAILABLE, None) if gives_up else (0, 0)
    assert (run.returncode, ledger.balance("last")) == expected, errors


def test_the_files_own_expired_cover_is_an_error_too(ledger):
    batch = own("A/pay", 1)
    assert signed(ledger, "A", [cover("A", batch, 1), *batch], DENIED) == ["expired", "unsigned"]


@pytest.mark.parametrize("manner", [(), ("--as-blocks",)])
def test_a_run_without_keys_ends_well_only_if_every_outcome_is_final(ledger, manner):
    def sent(lines, code):
        return outcomes(ledger, lines, *manner, code=code)

    batch = own("A/pay", 1)
    assert sent(batch, DENIED) == ["unsigned"]
    assert sent([cover("A", batch, 1), *batch], DENIED) == ["expired", "unsigned"]
    assert sent([cover("wrong", batch, 2**62), *batch], DENIED) == ["unauthorized", "unsigned"]
    assert sent([*batch, cover("A", batch, 2**62), *batch], 0) == ["unsigned", "ok", "ok"]

    short = transfer("bob", "A/cash", 500)
    assert sent(own("free", 2, 1, operation=short), 0) == ["out_of_order", "short"]
    for numbers, has_note in [((3, 2, 3), False), ((5,), True)]:
        lines = block_lines([own("free", *numbers, operation=short)])
        done = ledger.run("submit", "-", *manner, input=lines)
        assert ("were out of order" in done.stderr) == has_note


def test_sign_prints_no_line_of_a_file_that_it_refuses(ledger):
    signing = ("--genesis", ledger.directory / "genesis.toml", "--key", key_file(ledger, "A"))
    lines = block_lines([own("A/pay", 1), own("A/pay", 2, 4)])
    refused = tallyfold("sign", *signing, "-", input=lines, code=INVALID)
    assert "line 2" in refused.stderr
    ledger.run("submit", "-", input=refused.stdout)
    assert ledger.balance("bob") == 0


def test_a_line_whose_later_copy_ran_is_not_left_unsigned(ledger):
    assert signed(ledger, "A", own("A/pay", 2, 1, 2)) == ["unsigned", "ok", "ok"]
    lines = own("A/pay", 4, operation=open_account("never", 0)) + own("A/pay", 3, 4)
    assert signed(ledger, "A", lines, DENIED) == ["unsigned", "ok", "ok"]


def test_sign_takes_no_date_or_other_unit_for_milliseconds(ledger):
    def sign(expires, code):
        signing = ("--genesis", ledger.directory / "genesis.toml", "--key", key_file(ledger, "A"))
        lines = block_lines([own("A/pay", 1)])
        return tallyfold("sign", *signing, "--expires", expires, "-", input=lines, code=code)

    for mistake in (20260101120000, 20300131, 18 * 10**8, 18 * 10**14, 18 * 10**17):
        sign(mistake, INVALID)
    assert "has passed" in sign(3600, 0).stderr
    assert not sign(2**62, 0).stderr

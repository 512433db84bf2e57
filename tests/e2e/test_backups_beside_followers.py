"""No follower can make a backup end below what has been acknowledged."""

import pytest
from test_client_refusals import refusing, view  # noqa: F401

# ruff: noqa: F811


@pytest.mark.parametrize("refusal", ["unavailable", "denied"])
def test_a_follower_says_what_is_newest_only_if_every_validator_denies(view, tmp_path, refusal):
    validator, *followers = view.relays
    asked = []
    for follower in followers:
        follower.rewrite = lambda method, request: asked.append(method)
    validator.rewrite = refusing(refusal)
    # The relays pass on no export, so the run ends there at the latest.
    view.run("backup", "create", "--to", tmp_path / "backups", "--timeout", "3s", code=None)
    assert ("GetHeader" in asked) == (refusal == "denied")

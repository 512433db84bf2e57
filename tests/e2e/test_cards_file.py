"""Every client reads `members.cards` however an editor has saved it."""

from contextlib import closing

import pytest
from client_drivers import Command, Go, Python
from test_cards import outsider
from test_clients_follow_members import move


@pytest.mark.parametrize("kind", [Go, Python, Command])
def test_only_the_file_tells_where_the_node_is(make_cluster, tmp_path, base_port, kind):
    cluster = make_cluster(validators=1)
    cluster.submit([[]], "--as-blocks")
    seen = outsider(cluster, tmp_path)
    move(cluster, base_port)
    cluster.stop("stub0")
    cluster.stop("stub1")
    card = (cluster.directory / "v0/tls.crt.card").read_text().strip()
    for saved in (card.encode("utf-8-sig"), card.encode("utf-16"), f"{card} \n".encode()):
        (seen.directory / "members.cards").write_bytes(saved)
        with closing(kind(seen, [])) as client:
            assert client.balance("nobody") is None

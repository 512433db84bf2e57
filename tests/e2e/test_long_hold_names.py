"""A hold whose three names are as long as they may be can be read."""

from tallyfold import Client, Hold, Open


def test_it_is_found(make_cluster):
    id, source, target = (letter * 4096 for letter in "hab")
    with Client(make_cluster("--rules", 1, validators=1).directory) as client:
        client.submit([Open(source, 5), Open(target), Hold(id, source, target, 3, 2**62)])
        assert client.held(id, source, target).value.amount == 3

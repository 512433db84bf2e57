"""Every certificate in an access file counts, or the file is refused."""

import re

import pytest
from harness import INVALID, tallyfold

APPENDED = {
    "indented": lambda pem: re.sub("(?m)^(?=.)", "  ", pem).encode(),
    "utf-16": lambda pem: pem.encode("utf-16-le"),
    "bom": lambda pem: b"\n" + pem.encode("utf-8-sig"),
}


@pytest.mark.parametrize("form", APPENDED)
def test_an_appended_certificate_counts_or_is_refused(make_cluster, tmp_path, form):
    cluster = make_cluster(validators=1)
    for name in ("old", "new"):
        tallyfold("keygen", "--role", "client", "--dir", tmp_path / name, "--name", name)
    old, new = ((tmp_path / name / "tls.crt").read_text() for name in ("old", "new"))
    (cluster.directory / "v0/bank.crt").write_bytes(old.encode() + APPENDED[form](new))
    config = cluster.directory / "v0/node.toml"
    config.write_text(re.sub("(?m)^read = .*", 'read = ["bank.crt"]', config.read_text()))

    if cluster.run("reload", "--node", "v0", code=None).returncode != INVALID:
        cluster.get("account", "a", "--identity", tmp_path / "new")

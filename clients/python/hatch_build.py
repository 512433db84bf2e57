"""Generates the protobuf messages, as `tallyfold.v1`, whenever the package is built."""

from importlib.metadata import requires
from pathlib import Path
from typing import Any

from grpc_tools import protoc
from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class GenerateMessages(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        output = Path(self.root, "src")
        # A source archive carries its own copy of the .proto files.
        protos = Path(self.root, "proto")
        if not protos.is_dir():
            protos = Path(self.root, "../../proto").resolve()
        names = ("confirmation", "ledger", "status")
        sources = [protos / f"tallyfold/v1/{name}.proto" for name in names]

        flags = [f"--proto_path={protos}", f"--python_out={output}", f"--pyi_out={output}"]
        if protoc.main(["protoc", *flags, *map(str, sources)]) != 0:
            raise RuntimeError(f"protoc could not compile the files in {protos}")
        (output / "tallyfold/v1/__init__.py").touch()

        if self.target_name == "sdist":
            build_data["force_include"][str(protos)] = "proto"
        else:
            needs = requires("grpcio-tools") or []
            build_data["dependencies"] += [need for need in needs if need.startswith("protobuf")]

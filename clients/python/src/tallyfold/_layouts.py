"""Each operation's fields, from which its message and its canonical bytes both follow."""

from dataclasses import dataclass, fields
from typing import Any, Literal

from tallyfold import operations

Form = Literal[
    "name",
    "optional name",
    "number",
    "block",
    "reference",
    "puts",
    "names",
    "keys",
    "signatures",
    "consents",
    "steps",
]
RAW_BYTES = {"keys": 32, "signatures": 64, "consents": 96}
HAS_SENDER = 0x80  # Added to the kind of a numbered transaction.


@dataclass(frozen=True, slots=True)
class Layout:
    kind: int
    name: str  # In a message.
    type: Any
    fields: tuple[tuple[str, str, Form], ...]  # The names in the class and in the message.


def _layout(kind: int, name: str, operation: Any, *forms: Form) -> Layout:
    renamed = {"source": "from", "target": "to"}
    pairs = zip((field.name for field in fields(operation)), forms, strict=True)
    return Layout(
        kind, name, operation, tuple((own, renamed.get(own, own), form) for own, form in pairs)
    )


_LAYOUTS = (
    _layout(1, "open", operations.Open, "name", "number"),
    _layout(2, "transfer", operations.Transfer, "name", "name", "number"),
    _layout(3, "write", operations.Write, "puts", "names"),
    _layout(
        4,
        "change",
        operations.Change,
        "number",
        "keys",
        "number",
        "number",
        "keys",
        "keys",
        "consents",
    ),
    _layout(5, "tick", operations.Tick, "number"),
    _layout(6, "cover", operations.Cover, "number", "number", "keys", "signatures"),
    _layout(7, "group", operations.Group, "reference", "steps"),
    _layout(8, "open_asset", operations.OpenAsset, "name", "name", "number"),
    _layout(9, "hold", operations.Hold, "name", "name", "name", "number", "number"),
    _layout(10, "post", operations.Post, "name", "name", "name", "number"),
    _layout(11, "void", operations.Void, "name", "name", "name"),
    _layout(12, "owner", operations.SetOwner, "name", "number", "keys"),
    _layout(13, "payment", operations.Payment, "name", "number", "steps"),
    _layout(14, "forget", operations.Forget, "name"),
    _layout(15, "terms", operations.Terms, "name", "number", "block", "optional name"),
    _layout(16, "close", operations.Close, "name"),
    _layout(17, "declare", operations.Declare, "name", "number"),
    _layout(18, "mint", operations.Mint, "name", "name", "number"),
    _layout(19, "burn", operations.Burn, "name", "name", "number"),
)
BY_KIND = {layout.kind: layout for layout in _LAYOUTS}
BY_NAME = {layout.name: layout for layout in _LAYOUTS}
BY_TYPE = {layout.type: layout for layout in _LAYOUTS}

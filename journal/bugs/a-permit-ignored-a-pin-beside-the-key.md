# A permit ignored a pin that was still beside the key

**Found by** a model's reading of the fix that [carries a pin over](a-running-newcomer-ignores-its-new-pin-path.md).

**How it showed.** `keys.pin` was set, and `permit` ran before the next start. It gave no warning of lost versions, and let an old copy's unused `--go-back` give up an acknowledged payment. The start then removed any permit as older than its pin.

**Cause.** Only a start looked beside the key. Commands read `keys.pin`, and took any error there for no pin. A start did the same with an error beside the key.

**Fix.** `FindPin` says which file holds the pin, for a start, `config check`, `permit` and `restore`. Carrying over keeps the bytes, by which a permit names its pin.
A pin that cannot be read stops a permit, as does one that is missing beside a linked key. Commands move nothing, since the process that writes beside the key may still run.

**Tests.** The three with "permit" in their names in `test_pin_places.py`.

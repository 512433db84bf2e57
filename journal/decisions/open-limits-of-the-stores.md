# Known issues of the stores, and why they are open

The repair has a test that is expected to fail, and is a known issue. The halt is among the README's limits.

| Issue | Found by | Why it is open |
|---|---|---|
| A halt that cannot be written is forgotten | [The chaos runs](halt-record.md) | No fix is possible on a disk that takes no change: the next process finds the same bytes as if there had been no halt. It must still match a certificate before it votes or serves |
| A repair of the state pauses its node | The project's own measurements | The stores are closed for [such a repair](../bugs/a-repair-paused-its-node.md). Ending that needs another layout |

# Reads and acknowledgements while pins fail

## The problem

Release 0.4.0 promised two things: that old data directories never fork the ledger, and that commits go on while a pin cannot be written.
It kept the second at the cost of the first, for [acknowledgements](../bugs/a-pin-lacked-an-acknowledged-payment.md) and for [reads](../bugs/reads-show-commits-that-no-pin-holds.md).

Take two runs in which the pins of a third or more fail after version V. One stops there. The other tells a client of V+1, and then has its data directories put back to V.
Those validators' files are the same in both, so they cannot go on in the first and wait in the second. No rule can therefore tell a client of V+1 and keep the first promise.
Commits themselves do go on, and all else does while a quorum can write its pins.

## The options for reads

| Option | Result |
|---|---|
| Note each vote in the pin before sending it | Every certificate would be final. But commits would stop with the pins, and each would wait for one more write |
| Wait for the node's own pin | The others can go on without it, and a follower has none. Even two pins of four are too few (`kQuorumOfPins`) |
| Refuse reads until the pins hold the newest commit | One failed volume would end all reads and backups of a lone validator |
| **Show only what a quorum's pins are known to hold** | Chosen |

A node learns that from the stub's acknowledgements, or from the validators' answers if those do not come. It asks of its own accord, so a read at a version still asks nobody.
A fresh read waits half a second for the pins to reach the node's commit point, and then takes what they hold, if a quorum's answers show that no more was acknowledged.

A validator whose pin is behind the marker that it started with names no version to a fresh read, since an earlier process may have reported more (`kPinCoversStart`).
At first it named none to anyone, and an independent model tester showed that this ended reads of old versions too.
One that cannot write again the pin that it read at its start vouches for it all the same, or a full disk would end its reads.

## Certificates that are not pinned

A model suspected the proofs, which rest on a node's newest certificate whether or not its version is pinned. On real processes they do, and that version was then taken back and made again.
But a proof claims only its own version, which is pinned and is in both histories. The saved proof still verified and was true, and a client that had seen it went on with the new history.
`test_a_proof_stays_true_if_its_certificates_version_is_taken_back` keeps that case. Waiting for the certificate to be pinned would end all proofs while pins fail.

## Costs

- A read or a stream of a version that has only just committed waits for its acknowledgement: a pin's write and a round trip to the stub. This was not measured.
- A stub that has nothing under way sends one more bulletin for each block.
- A node that is cut off just after a commit may not show that version.
- While some pins hold a commit and every quorum has one that lacks it, fresh reads may be `unavailable`.
- Answers have one more field.

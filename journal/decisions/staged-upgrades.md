# Staged upgrades

**The problem.** Every release so far changed the messages between members, so all had to stop together. With one script doing every step that paused payments for 6.7 s, and 120 independent operators have no such script.
A member that upgraded early was cut off, and could not go back.

## The options

| Option | Verdict |
|---|---|
| Each release also speaks the last one's protocol | No pause, but every release would carry two protocols and behave as the older while they mix. Meanings change as well as fields: 0.4.1's reports promise a pin, which a mixed network would silently have lacked |
| A launcher that watches the node and picks a program | One more process to install and supervise, and it must read handovers all the same |
| **A change of members names the protocol, and each process replaces its own program** | Chosen. Closing an epoch already gives a version that all agree on, and a proof of it that travels with the cards, whose messages never change |

## The choices within it

| Question | Chosen | Instead of |
|---|---|---|
| Where the number goes | Into the record's number of rules, times 65,536 | A new field, which no released client could have parsed. They skip that number, so they follow the handover as they are |
| What staging is | The new program checks the member's files, and notes its own path | The node finding programs in a folder and running their checks, inside its own bound on memory |
| Who consents | Operators sign, as for any change, and the stub asks each validator whether it has staged | Nodes signing by themselves, which would let whoever stages on enough machines change the ledger with no record of intent |
| How many must be ready | Halfway between a quorum and all | A quorum, which would leave none to spare while the rest were halted |
| Which program runs at a start | The one that the saved handovers name. Either hands over to the other | Trusting whoever starts it, so that a crash after installing a package would have started the new release early |

A release that is too new for the ledger, and finds no earlier program, asks the members and otherwise refuses to start. It has not touched the data by then.
A process that has already listened for news (A8) tells its successor so, which saves 2.4 s.

## What went wrong

At first every node halted as `needs_upgrade` on entering the epoch, and a staged one was then replaced. For those 150 ms clients got `halted`, and `members submit` failed. A staged node now merely does not heal.

## Measured

Ten validators on one busy machine, on a memory disk, took 2,000 transfers a second. One was down and one had not staged. A Python client paid one transfer at a time, and each ran exactly once.

| | Its longest wait |
|---|---|
| Three runs | 2.50, 2.69 and 2.76 s |
| Two validators and a stub killed and started, 0 to 400 ms after the change was ordered: five runs | 2.68 to 3.06 s |

The processes were replaced and listening again 330 ms after the change was ordered. Two seconds of the rest is a healer's wait for validators that do not answer. That wait guards against old disks, and was left alone.
The two programs differed only in their protocol's number, and the state was small. A large node adds the time of its start.

## Left for the release that first uses it

A ledger that is founded by a later release must say so, since one that names no protocol is taken to speak 8. That release needs a key for it in the genesis file. It must also convert any data in the background, and check for the space in `upgrade stage`.

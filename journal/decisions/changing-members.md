# Changing the validators while the ledger runs

These are the rules, and the evidence for them. [Entering an epoch](entering-an-epoch.md) says how the node follows them.

## The problem

A leaked validator key stays good for ever, and each departure uses up fault tolerance for good. A first draft of rules M1 to M8 passed twelve searches
of a throwaway prototype, which healed in one step and had no eras, permits or seats. Several of this project's forks came from exactly those, so the rules
went into `tests/agreement_model` before any code was written.

The draft's core held: a quorum of final closings, kept in pins, opens the next epoch. It failed where it met seats, permits and a second change.

## The rules

An **epoch** counts changes, from 0. It has N validators and a quorum of Q, and F is N−Q. A1 to A13 are [the rules of agreement](../../docs/design/agreement.md).

**M1. Changes.** A change is an unnumbered operation, with an optional registrar:

    {"change":{"epoch":1,"validators":["HEX"],"rules":1,"registrar":{"threshold":1,"keys":["HEX"]},"previous":["HEX"],"signatures":[{"key":"HEX","signature":"HEX"}]}}

Its **record** is its canonical bytes before [`previous`](members-in-the-data.md), the present list. Operators sign `"tallyfold-change-1"`, the present `ledger` and `validators` header fields, and the record.

1. It is valid if it is alone in its block, names the next epoch, repeats no validator, and neither lowers `rules` nor drops the registrar. A quorum of each list, and every added validator, must have signed.
2. That test reads only the previous record or the genesis, so stubs refuse failures before ordering. One that is ordered anyway is recorded as `invalid`, and the epoch goes on.
3. A valid change at version V writes `m/members`. From V+1, a header's `validators` is the record's SHA-256, so certificates identify their epoch. The genesis still identifies directories and backups.
4. A node that lacks the named rules halts as `needs_upgrade`.

**M2. Ordering.**

1. A stub orders a new change only while it hears 2F+1 of the new list, by that list's F, as healed validators of the present epoch. That is 3 of 4, or 79 of 120. It also refuses one that would leave no live, caught-up quorum.
2. It first acknowledges a version that was certified in its own era, and orders an empty block if there is none. The genesis counts for era 0. It inherits no change from an earlier era's votes.
3. After ordering or inheriting a valid change, it orders nothing more in that epoch, and validators log nothing above it. Waiting submissions go to the next epoch.

**M3. Closing.** A validator that commits V signs a **closing**: `"tallyfold-close-1"`, V's header and the record.

1. It syncs that and V's certificate in its pin before sending it. This needs neither a term nor healing.
2. It does not close on a certificate of an earlier era than that of its pin's commit point, in the same epoch. So a validator syncs its pin before it reports its first commit of each era.
3. A closing is final. That key signs no other for the epoch, and counts in none of its other quorums again. It answers questions with its closing, and still supplies certificates and blocks.
4. A quorum of closings, with the record and V's certificate, is a **handover**. Anyone may assemble one. Nothing else opens an epoch.

**M4. Terms.** A term's eight bytes are unchanged. Messages, vote logs, fences and permits carry the epoch beside them.

1. The order is epoch, then era, then number. Grants, votes, answers and reports count only in their own epoch.
2. For A11 and A13, a later epoch is a later era. A handover voids every version of the old epoch above V, of whatever era, and every other header at V. Nothing overrides it.

**M5. Entering.** A node syncs each newer handover, in its pin if it has one, and drops any permit.

1. It hears a quorum and heals again, as in A5 and A8. Healers, starting followers and stubs treat V as the lowest commit point.
2. It is the same process. It keeps its boot id, its seat and the seats that it knows of, and takes no new seat.
3. It keeps its term's bytes, its blankness, and its logged blocks through V. An added key begins blank.
4. A13 compares a disk only with the pin's term and commit point. A closing or a handover that only the pin holds makes no disk blank.

**M6. Leaving.** Only the new epoch acknowledges V, or a retry, which nodes recognise from the handover. Until then, removed validators stay connected and supply data.
Afterwards their keys are erased. A newcomer first catches up as a follower. A process has one key, so replacing it takes a restart after the handover.

**M7. No way back.**

1. The holder of a closing or a handover refuses a permit or a going back below it, and so do the commands when they find one. Within an epoch both work as before, down to V, and erase no closing.
2. If permits leave out a closer and give V up, that key is lost until the next handover.
3. Once more than F validators have closed, the epoch can only end. A permit may then name the change of the latest era that any of them has closed. It lets its holder close on
   that change despite its pin and its fence, and the command says what that gives up. It must hear every validator: leaving out a closer risks a deadlock.
4. Losing every copy of V onwards, or more than F keys, needs a new ledger. So back up after each change.

**M8. Sleepers.** Handovers are never pruned, travel with snapshots, backups and saved proofs, and are exchanged before membership is checked. Nodes, stubs and clients verify them in order
from the genesis. A client saves the newest, and then trusts only its header and its epoch's certificates. If every known address is dead, an operator supplies one.

1. The limit on lost validators holds for both lists until V is acknowledged.
2. A key whose pin forgets a closing or a handover counts as lost in that epoch until it holds one again, even if it has healed.
3. A key that runs twice counts as lost until the earlier process has stopped, or every validator of both lists has heard of the later seat.
4. A retired quorum's stolen keys can deceive anyone who lacks their handover.

## Where the draft failed

Validators are letters, and `a'` is an earlier process with `a`'s key. C and D are changes, and X is an ordinary block.

| The draft | Counterexample | Now |
|---|---|---|
| A node enters "with a new boot id and no seats" | Everyone knows that `a'` is superseded. It enters too, and heals from `cd`, which have just forgotten. `abc` certify V+1. `c` is emptied, and heals from `a'd`. Those three certify another V+1: a **fork** | M5.2 |
| Whoever commits V closes | `a` closes C. Permits leave it out, and `bcd` acknowledge X at V. `b` and `c` are emptied, which loses their fences, then fetch C and close. The handover **gives up X**, although their pins knew of it | M3.2 |
| The pin is written once a second | The same, if the disks go before the pins are written | M3.2 |
| A change may be an era's first block | `a` closes C and is left out. `bcd` certify D, as they would to replace `a`'s key. `cd` close D, and `b` hears of C first. Two have closed each, which is a **deadlock for ever** | M2.2 |
| Nothing lifts a pin or a fence (our own first correction) | `a` closes C and is left out. `bcd` certify X, and `cd` commit it. `b` hears of C first and closes. No quorum can go on, and `cd` refuse to close: a **deadlock for ever** | M7.3 |
| A change adds at most 2Q−N−1 keys | `abcd` become `abce`, and then `e`, while `e` has never healed. The only validator is blank: a **deadlock** with no fault | M2.1 |
| F+1 of the new list are not blank (our own first correction) | `abcd` become `abce` and then `abef`, while `e` is still blank. One emptied disk then stops a network in which everyone is up | M2.1 |
| A handover is "a fence at V" | A fence voids only what is above V. A permit in the new epoch goes on from a backup of a given-up X at V: a **fork** | M4.2 |
| A doubled key is lost only until it holds the handover | The newcomer `e` never heard of the seat. With `a'` and an old image of `c`, it certifies another V+1: a **fork** | M8.3 |

The model of permits prints no schedules. It confirms each harm in the rows with permits, and the stories are our reading of it.

Three corrections come from reading, and no search covers them. Without M5.4, a power cut between the pin's write and the vote log's would make every disk blank. Without M2.2's
last sentence, an inherited change would be an era's first block. And M7.2 no longer asks for a new key, since a handover admits a validator whatever it closed before.

M2.1 has a cost. With one of four validators down, another cannot be replaced in one step: operators add the new key, and then remove the old one. The alternative was to count a
key that is still blank as lost, which leaves to operators what a stub can refuse.

## What was removed

| Safeguard | Why it is not needed |
|---|---|
| A change is invalid if it adds more than 2Q−N−1 keys | M2.1 implies it, and it was not enough. It protects progress alone, so it need not be a rule of execution |
| A change waits until all earlier versions are acknowledged | Every search lets a stub order it at once. Only an era's first change waits (M2.2) |
| Fresh reads treat V as the lowest commit point | Only healed validators answer, and they have reached V. No search has this rule |
| A new boot id on entering | No answer or grant counts across epochs, and a seat is tied to its boot id |

## Each other safeguard, dropped

The tests replay a schedule for each row that has a violation, with and without the clause. The new list is `a` alone unless the row names another.

| `without=` | Rule | Result |
|---|---|---|
| `only-valid-closes` | M1.2 | The old epoch acknowledges V+1 and closes. `a` heals at V, and reads stale |
| `ready-list` | M2.1 | To `abef`: one absence leaves too many blank disks |
| `nothing-above` | M2.3 | Both epochs certify a V+1 |
| `close-unhealed` | M3.1 | To `abce`: `a` closes, one is down, and all restart. Nobody can heal or close |
| `closing-in-pin` | M3.1 | `b` and `c` close, are emptied and heal in the old epoch. With `d` they give a stale read |
| `certificate-in-pin` | M3.1 | The only closer is emptied, and one is down. The other two can neither heal nor learn of V |
| `silent-once-closed` | M3.3 | Closers tell a sleeping reader V, after V+1 was acknowledged |
| `quorum-of-closings` | M3.4 | `a` goes on after its own closing, and `bcd` give a stale read |
| `own-epoch` | M4.1 | `a` acknowledges V without holding the handover, and the others leave with it |
| `handover-in-pin` | M5 | Old images of `b` and `c` heal in the old epoch, and give a stale read |
| `heal-on-entering`, `healers-floor` | M5.1 | `a` lagged, and answers a read below the acknowledged V−1 |
| `keep-blank` | M5.3 | To `abcd`, beyond the limit on faults: two emptied disks enter, heal from `d`, and fork |
| `keep-blocks` | M5.3 | To `abcd`: one closer has lost disk and pin, one is emptied, and the third is down. Only logs held V |
| `added-is-blank` | M5.3 | To `abce`: `e`, `a'` and an emptied `c` fork |
| `new-epoch-acknowledges` | M6 | The removed validators leave before they close |
| `removed-stay` | M6 | One leaves with its closing and the only handover, while another is down |
| `forgetful-is-lost` | M8.2 | As for `closing-in-pin`, with two pins lost in turn |
| `stubs-floor` | M5.1 | **No violation** in 1,840,860 states, to `abcd`. No healed validator votes at or below V. It is kept because such a stub wastes its term |
| `commit-before-closing` | M3 | **No violation** in 229,358 states. Voters' logs hold the block. It is kept because only execution shows that a change is valid |

The model of permits drops its clauses too. It forks without each part of M4.2 and of M7.1. If a key may close twice, one lost pin gives rival handovers.
The commands' own refusal in M7.1 is not needed for safety, since that model's operators may leave anyone out. It saves a key. Dropping a permit on entering is not modelled.

## The searches

The main model is the one for A1 to A13, with epochs added. So it has two-round healing, two rounds of grants, seats and pins. Each search has a change that competes with an ordinary
block, unless it is `begun` with one old term, and a version after the change. It looks for forks, stale reads, lost commits, pins that stop a sound healer, and deadlock. Rival handovers would be a fork there.
For deadlock it restarts everyone from every state, with every set of absences that leaves a quorum of each list. A9's wait is excused when one validator is down and another is blank by a fault.

**Three terms with unbounded faults are out of reach for most lists.** One term in each epoch already takes 35 million states for `abce`. So most rows are narrowed, and are complete only within these bounds:

- `epochs=001` gives each term's epoch, and `first=2` puts an ordinary block before the change.
- `losses=N` bounds the disks that are lost. Without it, any number are, in turn. `pin-losses=N` lets so many take their pins along, and includes the runs in which none does.
- `begun` starts with term 1 won and the change ordered.
- `prompt` has everyone enter at the handover. `swift` also heals sound disks in that step, so **it leaves out sleeping validators**, and only newcomers and lost disks heal in two rounds.
- Old stubs stop at the handover, which may be assembled arbitrarily late. `lingering` lets them go on, and turns off the forgetting of past epochs. `onward` lets an epoch go on past an invalid change.

Times are on one core of a busy machine. No search below found a violation.

| Check | `check_agreement lists=abcd,...` | States | Seconds | Complete |
|---|---|---|---|---|
| Lists and terms | `a epochs=001 begun losses=1` | 2,539,453 | 16 | Yes |
| Lists and terms | `a epochs=001 lingering losses=0` | 50,167 | 1 | Yes |
| Lists and terms | `a epochs=001 losses=0` | 21,534 | 1 | Yes |
| Lists and terms | `a epochs=011` | 111,500 | 1 | Yes |
| Lists and terms | `abcd epochs=001 begun losses=1` | 2,437,903 | 12 | Yes |
| Lists and terms | `abcd epochs=011 swift losses=1` | 5,806,139 | 32 | Yes |
| Lists and terms | `abcde epochs=001 begun swift losses=0` | 24,743 | 1 | Yes |
| Lists and terms | `abcde epochs=001 begun swift losses=1` | 1,993,996 | 17 | Yes |
| Lists and terms | `abcde epochs=01 begun prompt losses=0` | 5,245,014 | 55 | Yes |
| Lists and terms | `abcde epochs=011 begun swift losses=0` | 9,523,533 | 89 | Yes |
| Lists and terms | `abce epochs=001 begun losses=1` | 26,662,719 | 268 | Yes |
| Lists and terms | `abce epochs=001 begun swift losses=1` | 3,637,954 | 23 | Yes |
| Lists and terms | `abce epochs=01` | 34,668,808 | 287 | Yes |
| Lists and terms | `abce epochs=011 begun swift losses=1` | 80,844,826 | 780 | Yes |
| Lists and terms | `abce epochs=011 swift losses=0` | 1,983,905 | 10 | Yes |
| Disks and pins | `a epochs=01 begun restarts losses=1 pin-losses=1` | 13,435,514 | 106 | Yes |
| Disks and pins | `a epochs=01 extra pin-losses=1` | 387,774 | 2 | Yes |
| Disks and pins | `a epochs=01 images pin-losses=1` | 1,398,442 | 21 | Yes |
| Disks and pins | `a epochs=01 pin-losses=3` | 605,157 | 3 | Yes |
| Disks and pins | `abcd epochs=01 begun pin-losses=1` | 7,808,941 | 50 | Yes |
| Disks and pins | `abce epochs=01 begun swift restarts losses=1 pin-losses=1` | 15,000,001 | 195 | **No,** only to 23 steps |
| Disks and pins | `abce epochs=01 losses=1 pin-losses=1` | 63,716,324 | 545 | Yes |
| Disks and pins | `abce epochs=01 swift extra losses=1 pin-losses=1` | 2,092,161 | 10 | Yes |
| Disks and pins | `abce epochs=01 swift images losses=1 pin-losses=1` | 2,297,335 | 22 | Yes |
| Disks and pins | `abce epochs=01 swift restarts losses=0` | 11,205,203 | 82 | Yes |
| Doubled keys | `abce epochs=001 begun swift superseded losses=1` | 25,000,003 | 138 | **No,** only to 14 steps |
| Doubled keys | `abce epochs=01 begun superseded swift losses=0` | 2,509,154 | 19 | Yes |
| Doubled keys | `abce epochs=01 begun superseded swift losses=1` | 30,000,001 | 245 | **No,** only to 23 steps |
| Doubled keys | `abce epochs=01 begun twin swift losses=0` | 15,000,002 | 124 | **No,** only to 24 steps |
| Doubled keys | `abce epochs=011 begun superseded swift losses=0` | 15,000,004 | 132 | **No,** only to 20 steps |
| Doubled keys | `abce epochs=011 begun swift superseded losses=1` | 50,000,001 | 308 | **No,** only to 19 steps |
| Two changes | `a,ae epochs=012 pin-losses=1` | 3,586,018 | 61 | Yes |
| Two changes | `abce,a epochs=012 begun losses=0` | 6,744,277 | 85 | Yes |
| Two changes | `abce,abef epochs=012 begun swift losses=1` | 2,407,837 | 31 | Yes |
| Invalid or inherited | `a epochs=001 first=2 losses=0` | 555,369 | 3 | Yes |
| Invalid or inherited | `a epochs=01 first=2 losses=1` | 1,309,152 | 11 | Yes |
| Invalid or inherited | `a epochs=01 onward lingering losses=1 pin-losses=1` | 1,199,213 | 5 | Yes |
| Invalid or inherited | `abce epochs=001 begun first=2 swift losses=0` | 438,708 | 3 | Yes |
| Invalid or inherited | `abce epochs=001 onward swift losses=0` | 251,679 | 1 | Yes |

The searches with `twin` or `superseded` leave out acknowledgements and reads. **Those that were cut off are too shallow to count as evidence:** the forks above take dozens of steps, and were written by hand and replayed.

`check_agreement smaller` runs two more complete searches, in 41 s together:

- Two stubs claim one term of a new epoch, while validators enter with any term and are emptied in turn: 2,467,083 states.
- Permits and going back, to any block, with up to seven blocks, four eras, delayed closings and one lost pin: 12,369,523 states. It is coarse. A quorum acts in one step, and any validator may hold any certified block.
  Deadlock is excused once a pin is lost. It assumes that M7.3's command hears every closer.

No model has signatures, snapshots, cards, clients' saved handovers or the rules of execution. None has two-round healing and permits together, so the simulation must cover that.

## What the models found in the existing rules

[A restart forgot the seats](../bugs/a-superseded-process-counted-again.md). The earlier search had `superseded` but no `restarts`.

A new model of one validator's copies (`copies.h`) has the pin's mark in permits and in a restore's fence, and damaged pins. Each is needed. It showed that the rules rested on two assumptions:
that [every era reaches the pin](../bugs/an-unpinned-era-overrode-the-pin.md), and that [damage never repeats](../bugs/a-permit-overrode-the-same-damage-twice.md). The model of revivals now has the fence that voids a pin.

The counts for doubled keys above are from before those three were mended. M5.2 takes no new seat on entering, and a validator that enters forgets which grants came before a seat (A12.3).
With that, `twin forks-only epochs=01 begun losses=0` is complete to `a` in 396,034 states, and with `swift` to `abcd` in 4,037,669. Those lose no disk, so the evidence that matters is
a schedule: A12.3's own fork, played in a new epoch, is stopped with the rule and happens without it.

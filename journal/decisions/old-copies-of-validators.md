# Old copies of a third or more of the validators

## The problem

A quorum of old disks went on from an old version. Whole machines that are put back, with every later holder silent, look exactly like a
quorum that lost power, and no rule can tell them apart. But two common cases had evidence that nobody read. A run on real processes showed
the first: a serving follower held the later versions. In the second, only the data directory goes back, and the key's folder does not.

## Followers

| Option | Result |
|---|---|
| Require their answers | Any follower that is down would stop every start |
| Follow any certificate that no fence voids | The first design. Between a permit and the new era's first commit there is no fence, and a validator may lack it for longer, so a follower that was left out would bring its history back. The small model shows it (`kNoFollowerOfEarlierEra`) |
| Wait at every start | A follower that is down would add 2 s to each step of a rolling restart, for nothing: validators that can vote have asked already |
| **Wait 2 s unless the ledger is going on, and follow only a certificate of the quorum's era or a later one** | Chosen |

Only the certificate is believed, not the term or the version that the answer claims. The answers are weighed once in a start, so a follower
cannot feed a healer one version at a time, and a forgery costs one check. The rounds then begin again, because old copies have forgotten the
follower's term, and a stub may have been granted it a second time. A valid certificate whose blocks are withheld does hold a start up, but only when no validator has
those blocks, and then it proves that going on would replace them.

The first version waited only for followers. A model-labelled review showed in the simulation that three old copies also outran the fourth validator,
which held the later versions and answered a second late: a quorum's rounds end without it. So silent validators get the same wait, and their certificates are weighed alike.

## The pin

| Option | Result |
|---|---|
| Write it before each acknowledgement | It would close the last second, and add a sync on another volume to every commit. Left out at first, and [built once that lost a payment](../bugs/a-pin-lacked-an-acknowledged-payment.md) |
| Compare versions, and have `permit` and `restore --go-back` rewrite it | Two writers for one file, since `permit` runs beside the node. A copy of a longer history that was given up would pass (`kPinComparesEras`), and a crash just after a permit would need another |
| **Compare eras first, and let only the healed node write** | Chosen. Permits and going back begin an era, so they override the pin with no write at all |
| Only make the disk blank | The first design. It forks in the model (`heal-up-to-pin`): with one whole image and one validator that lagged, a blank disk heals from those two, below its own pin |
| Also refuse to heal below the pin's version | It stops a sound network. The search finds it in 35,745 states (`votes-meet-pin`): the only validator that committed a version is emptied, and the others have only voted for it |
| Refuse unless the quorum has committed or voted for that version | Written, and it passed the simulation. A longer search then forked in 13,772,303 states (`pin-names-block`): the two without pins vote for the replacement, and those votes meet the pin |
| **Refuse unless the quorum has committed that version, or its latest vote is for the pin's block** | Chosen. No pin stops a healer within the limit on faults, in a complete search of 1,412,823 states |
| Drop the blank mark, now that healing checks the pin | A search of two terms and two old disks finds no fork (5,589,085 states), which was misleading. Two emptied validators without pins heal from the old disk and one that lagged, and fork (`blank-behind-pin`) |
| Deny a permit below a pin | The newest backup is nearly always behind the pins, so every recovery from backups would have to go back. The command says what is given up instead |

An old copy may hold a permit, as every planned host does, which would clear its blank mark. At first a permit that was no later than the pin's era was removed, which [missed one that was never used](../bugs/an-unused-permit-overrode-the-pin.md).
Noting spent permits in the pin would miss one that the node never saw, and comparing times would trust two clocks. So a permit names the pin that it was given over, and overrides no other.
With these rules the search that had forked is complete at 13,834,784 states. Searches with three old disks at once, with pins or with a follower, did not end in 500 s.

The same review found that eras alone do not lift every pin. A validator that permits left out can heal into the new era before that has a fence, and so pin a
version that is about to be given up. After its halt and resync it waited for that version, and ended the stub's term every 4 s. The pin therefore holds its certificate's term, so that a fence can void it.

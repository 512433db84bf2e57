# How operators, hosts and clients follow a change of validators

[The rules](changing-members.md) say how one list of keys hands over to the next. They say nothing of names, addresses, files or commands.

## The problem

A handover names keys alone. Yet every member must link to a newcomer that is in none of its files, with no operator's edit, and a client that holds only the genesis file
must find a ledger whose founders have all gone. Before this, the way out of a leaked key was a new ledger.

## Where names and addresses come from

| Option | Why not |
|---|---|
| In the signed record | A certificate is about 600 bytes beside a key's 32, so a record of 120 grows from 4 KB to 75 KB. It would also be stale after the first renewal, and cards would be needed anyway |
| In each operator's files | 81 of 120 operators would have to edit and reload for each change |
| The name from the TLS certificate | `renew --from` takes any certificate, so a renewal would rename the member |
| **In the member's card** | Chosen. Cards already spread by themselves. A later validator's card gains its name, and other cards keep their bytes |

A name in a card is the member's own word. So a name in the operator's files outranks it, and a member whose name is taken is called by its key. One pure function, `CallRoll`,
turns the files, the handovers and the cards into the members, for hosts and commands alike.

A promoted follower is still in its sponsor's `followers.toml`. Had it retired later for a leak, that entry would have kept the thief on the links, and made it every validator's guest.
So a retired key is no follower either, whatever the files say.

## How handovers reach those who are not linked

A sleeper refuses the new validators' certificates, and a client cannot open TLS to a node that it does not know. An API call for handovers is therefore of no use to either
once the members that it knows have gone. The cards' connection checks no certificate, and stubs answer on it, so handovers travel there too and are saved in the same file.
The cost is that anyone who can reach a port can read the validators' keys and the header of each change. `GetMembers` remains, for clients that speak only gRPC.

A client asks when it meets unknown `validators`, when it cannot connect, and when every node has refused it. Asking before each command would cost four handshakes
to catch something that happens a few times a year.

## Saved proofs

M8 has a client trust only the newest epoch. Applied to saved proofs, each change would void every proof that an auditor holds. So `verify-proof` trusts each epoch for the
versions that it had, refuses any later one, and says when the signers have retired. Live reads keep the strict rule, since nodes prove old versions by the newest certificate.

## The proposal

It lists what is added and removed, and never the whole list: one altered key among 120 would pass any reader. Signers derive the record from their own chain. Names are not signed, so a proposal
that gives a key another member's name is refused. Each operator signs its own copy and `submit` merges them, since passing one file round 81 operators in turn would take days.

Replacing a key by hand takes four files and the old key's pin, and the manual says never to touch a pin. `members rekey` does it, only once a handover has retired the old key.
Pointing `node.toml` at a new folder was simpler, but left the saved cards behind, and with them every address of a network whose founders had gone.

## Chaos runs

The harness addresses members by their place, and a fault claims its victims. A change that claimed the validators would keep blackouts away from exactly the steps under test.
So one thread keeps ending epochs with the same list, claiming nobody, and a fault replaces one validator's key, which covers a leaver and a blank newcomer. The two also race each other.

## What was run

Both runs were on one machine that was several times overloaded, so their times are upper bounds.

- A chaos run of four validators and a follower had every kind of fault for 120 s. It went through 46 epochs and acknowledged 36,066 transactions, and the checker found no violation.
- With 40 validators under load, eight keys were replaced and a validator was added, and no transfer was lost. In the last two changes the stub entered the next epoch 0.33 and 0.39 s after ordering the change.
  Clients that held only the genesis then followed all nine handovers, which make a file of 103 KB.

The first client took the reply that told it of a handover as fresh, although a retired node could have sent an old version under a new certificate. Reading found that, and a fresh read below the newest known change is now refused.

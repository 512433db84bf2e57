# Proving that a payment did not run

## The problem

Three known issues of 0.3.2 had tests that were expected to fail, and each was a guess that the client presented as a fact.

| The client said | It rested on | What broke it |
|---|---|---|
| A refused payment did not run | A node's word | The node passed it on, and then refused it |
| A payment that was given up after going back never runs | Void writes in the ledger | The ledger went back again, past those writes |
| A pruned line was an earlier run's work | That some line under the file's name had run | The earlier run had stopped at that line, in conflict |

All options below were weighed by reading and by those tests. None was timed.

## A refusal

| Option | Verdict |
|---|---|
| Believe two nodes, or a quorum | Each one asked holds the request, so asking more makes it worse |
| An expiry version in the request | Unsound while transactions are unsigned, since a false node could strip it |
| Call every refusal a doubt | True, but an identity that is denied could never settle, and programs that catch `DeniedError` would break |
| Use up the numbers at once | A denied identity cannot. It also spoils a batch that its caller wants to split under the same numbers |
| A fourth ending, with the numbers reserved until the client next chooses any | Chosen |

The first thought was to let the next payment take the refused one's number, so that one of the two must lose. That fails for a batch: if the next
is shorter, the refused one's tail is in order and runs. So all of its numbers are used up first. Every attempt counts as sent, even one that
could not connect, because that too is known only from an error's text, which a node can imitate.

`submit` has no later call, and its exit codes `invalid`, `denied` and `overloaded` promise that nothing can run. An unlisted identity is the common case, and should keep
its plain answer. So the command first asks `GetStatus` as a submitter, which costs one round trip a run and also gives the era. An empty `Submit` would have
served, but would count as a submission at every node and proxy. At first that quick answer set the client's usual time, so the submission after it looked late
and went to a second node. On a busy machine that turned a plain `out_of_order` into a doubt.

## Going back

A false node could strip the era, so [a later decision](one-nodes-word.md) replaced the verdict of this section.

The guard cannot live in the ledger, which is what goes back. Eras only rise, so the request names one, and the stub refuses an earlier one. This deleted the void writes,
the filling of gaps in steps, and the readers' special case for void receipts. It also ends the doubt under a chosen name, which used to last until the gap was filled.

- The stub takes a later era than its own. Refusing it would stop clients for good on a ledger whose whole machines were put back.
- The era to send in may be a node's word, since an idle ledger has no certificate of its new era. The verdict needs a certificate of an era above the one that was sent.
- A gap in the new era is not yet proof. The new stub orders what it inherited first, and may certify only a part of it. So the client commits a marker, which is out of order
  under a random name and changes nothing, and looks again. An empty block would not do, since a node could point at an old one.
- The refusal is `not_found`, which both clients end on after two nodes. With `mismatch` they would wait for every node that is down.
- A gap within one era, as when whole machines are put back, now stays a doubt under a default name too. Nothing can prove more there.

## Reruns

No rule can tell a pruned conflict from a pruned success, so the command refuses, and `--resume-after LINE` takes what the earlier run printed. It is refused if the ledger shows
that no run got so far. Those lines need no look-up, which also ends the slow rerun over many pruned clients.

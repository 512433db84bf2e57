# Who is on the other end of a connection

**Problem.** The validators have independent operators. Votes are signed, but the answers behind a
fresh read and a node's start are not, so the transport must know exactly which member sent each
message. Submitting and administering need a right of their own. Stock clients must be able to connect.

**Options.** All were reasoned about. Only the chosen one was built.

| Option | Why not |
|---|---|
| One certificate authority, with the member's name in the subject | Whoever holds the authority's key can speak as any validator, which undoes their independence |
| TLS certificates made from the Ed25519 voting keys | One key fewer, but a voting key can never be replaced and a TLS key should be. As far as we know, the TLS library in gRPC's Python wheels does not offer Ed25519 by default; we did not try it |
| A custom verifier that pins a fingerprint | It is an experimental interface in gRPC 1.51, and other languages' clients would each need their own |
| Plain text on loopback, TLS elsewhere | Two ways to learn a peer's identity, of which tests would mostly run the unsafe one |
| **A self-signed P-256 certificate for each member, listed whole in the genesis** | Chosen |

A client trusts the one listed certificate as its only root, which every gRPC library can do, and
all certificates carry one server name so that addresses can change. A server asks for a client
certificate, lets TLS prove that the caller holds its key, and looks the certificate up byte for
byte. There is no mode without TLS. C++, Python and grpcurl all connect with their stock options.

**One port.** A second gRPC server for the admin service would double the server's threads on each of
300 nodes, and one server shows every service on all of its ports. So rights come from certificates
and not from ports.

**What it costs.** A connection costs about 16 ms of CPU over both ends, counting failed dials, and
over half of that is OpenSSL 3.0 and the locks and allocations under it (a profile of 60 validators
starting). Withdrawing a certificate takes a restart of the members that list it. Loading a network's
file only decodes each certificate's PEM; `config check` parses them in full.

## Readers, and followers' payers

**Problem.** Anyone who reached the port read every balance. And each node chose its own submitters, so an auditor's
follower could admit a payer whom no validator lists: a script moved a million with nothing but the follower's own files.

| Option for followers | Why not |
|---|---|
| The follower refuses by itself | Its operator is the one who is not trusted |
| Payers sign, and the stub holds the list | The right end, but it changes every transaction and every client |
| Followers never submit | Networks that put followers in front of their payers would have no way on |
| **A mark in the followers file, which the stubs enforce** | Chosen. The follower checks too, but only to give a quick and clear error |

Reads are closed by default, and `"anyone"` is a word that an operator must write. Version 0's header stays open, because the
Python client asks a quorum of validators for it, most of which do not list that client. It shows only the opening state's root.
All the lists are one `Membership` value, so that it can become ledger state without touching those who consult it.

Expiry had been enforced by accident: gRPC checked a server's dates and not a client's, and said nothing. Ignoring dates everywhere would have
kept commits going, but stock clients would still refuse the node. So dates now count everywhere, and every refusal gives the date.

# Catching up after changes of the fleet

## Problem

Testers cut a node off for good in six ways, each with an ordinary command. In all of them, the node needed a contact to get the [fleet document](fleet-document.md),
and something in that document to get a contact. After a disk loss, it also fell back to its first files.

## What a node keeps

| Option | Outcome |
|---|---|
| More facts in `fleet_state`, one for each bug | Not built. Names, links and settings are most of the document. |
| The whole document and the state, in both the key and the data directory | Chosen. A wiped or rolled-back node is then merely current. It doubles the document's space. |

## How introductions travel

| Question | Chosen | Not built |
|---|---|---|
| TCP | A connection of its own, whose preface names node 0. A node of 0.5.0 counts and closes it. | Records in the handshake would fail it with 0.5.0, and a peer that the cluster file lacks has no handshake. |
| Links | Fragments of the signed member | A certificate for each link triples a large document, needs tombstones, and is absent from those that 0.5.0 has signed. |
| A plan on a crosslink | The neighbor repeats the gateway's signed part. | Letting the node answer once would break the promise of `transmit`. |

## What travels before authentication

| Item | Path | Content | What the receiver requires |
|---|---|---|---|
| Introduction | A UDP datagram; a link-control bundle of `plain-ltp`; a TCP connection with preface id 0, which has a claimed id and then sized datagrams | A claimed sender and version, the fleet's public key, one gateway's endorsement of it, and one of the next two | The pinned fleet key. Only a node that has none takes an endorsement, by a gateway of its own files. |
| Identity | In an introduction | Id, version, name, role, public keys, four addresses, `transmit`, rates, and the digest of the details | The fleet key's certificate, and a version above both its document's and that of any identity it has for that member |
| Fragment | In an introduction | 300 bytes of an identity with its certificate and details: links, retired public keys, rotation state, endorsements, former names | The same, once assembled, and the digest. Only the links are used. |
| Plan chunk | A station's or a neighbor's beacon. It is encrypted under their pair key, but can be replayed. | A part of the node's own plan | A gateway's signature of the version, the node's id and the rows, and a version that is not below its own |

- A node introduces itself and the receiver; the gateways too, if the receiver transmits only when planned; and to a neighbor, the stations that have changed.
- The claimed sender and version decide only whether to answer, at most five times a second for each member. A datagram's answer goes to the configured address. On TCP it
  also goes to the connection, so whoever reaches that port can read the identity and details of this node and of any ground member that it reaches over TCP. None has a secret.
- Bounds: 1,000 introductions a second for each link thread, 32 assemblies of 96 KiB, and 128 connections of 3 s. Whoever can send to the port can fill them or spoil an
  assembly, which delays a catch-up for as long as that lasts.
- A replay can offer only something that the fleet key or a gateway has signed, and that is later than what the node has. A revoked key stays revoked, because both
  directories have the version of each revocation. Introductions are not stored.
- The store's copy of the document is verified like a peer's.

## Changes that no introduction repairs

The first guards compared two consecutive documents, one for each known case, and a tester passed them in six ways. Now a member's details record, for each peer, the last
version that changed their link in a way that the member cannot learn over it. A link is usable if the member has reported that version and needs no restart. `fleet apply`
refuses a document that takes a member's last usable link. A member that has none blocks nothing, so a forced change can be reverted. A report of each running link was not
built, because 0.5.0 sends none.

## What remains

- A node that has lost both directories after its own rotation needs `--restore-key`. Accepting its first key would undo the rotation.
- The fleet key cannot be rotated over the links, retired keys verify relayed manifests, and two stolen station keys can cause an eviction. None was attempted here.
- The guard counts every station as a link of a satellite, whatever the plan says, and no crosslink.
- A switch to or from `plain-ltp` or `tcp`, and a rename on a gateway, need a restart.
- `drain --wait` does not return during an archive outage, which a tester reported. That is intended: until the log has the drain, streams would wait for the stopped
  station. The manual had omitted that condition.

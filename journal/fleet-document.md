# The fleet document

## Problem

Members and keys travelled by hand. One added satellite rewrote every `public_keys` (105 MB at 1,024 x 128 x 8), each new station needed a copy and a SIGHUP on
every satellite, and a satellite without them accepted a plan whose station it could not use. A rotation took three such rounds, and any silent node blocked it.

## Who signs

| Option | Outcome |
|---|---|
| The gateways, as for plans | Not built. One stolen gateway would own the fleet for good, and a gateway could not be removed. |
| A fleet key on the administration machine | Chosen |

A satellite with keys from 0.4.0 knows only its peers' keys. The administration machine has the gateways' secrets, so it signs the fleet key with each of them. The
node accepts that endorsement only from a node that its *own* cluster file calls a gateway, and then pins the fleet key.

## What travels

Each member has the version in which it last changed, and a removed member stays. So the difference to any earlier version is a filter, and nobody keeps old documents.
The header signs one digest of the ground nodes and one of the satellites. A satellite without crosslinks takes only the first, and its own member by that member's certificate.

The document is not in the store. It authenticates itself, so any ground node supplies any other, and the administration machine has it too. Mirror, backup and restore need nothing.

`benchmarks/fleet_changes.py`, 4,096 x 256 x 32 with one node of each role running, on a loaded machine; two runs, the worse shown:

| | Before | After |
|---|---|---|
| Key files of a new fleet | 1,480 MB, by arithmetic | 191 MB |
| A satellite's key directory | 338 kB | 23 kB |
| Files written for one added satellite | Every list | 4 files, 23 kB, in 0.4 s |
| `fleet apply`; until the satellite has it | | 0.8 to 1.2 s; 0.1 to 0.2 s |
| Uplink for the first document | | 75 kB |
| Uplink during an added satellite; an added station | | 1.5 kB; 3.8 kB, with about 1.5 kB a second of idle traffic |

Before a fleet's first apply, `keygen` still updates every list that needs the new node: 12 MB for a satellite at 1,024 x 128 x 8, instead of 105 MB.

The saving for a new fleet is that of the shorter lists alone; the others come from the document.

## Rotation without sending a secret

| Option | Outcome |
|---|---|
| The administration machine generates keys and encrypts them to each node | Not built. A secret crosses a link. |
| Key n is derived from the node's first seed, which both ends have | Not built, though it needs no round trip and survives any disk loss. A leaked directory gives every later key, so rotating would achieve nothing. |
| The node generates a key, and reports it signed with the current one | Chosen. Each node advances by itself: requested, staged, activated, retired. |

The price is a secret that only the node has. It is in the key directory, since the data directory may be lost at any time, and `--restore-key` recovers from the loss of that too.

## Catching up

A satellite that has missed two rotations shares no key with anyone, so no link can bring it the document.

| Option | Outcome |
|---|---|
| Stations keep their old secrets for lagging peers | Not built. Pair keys are static Diffie-Hellman, so whoever has a station's old secret could pose as any satellite toward it. Nor does it help with a new station. |
| A member and a Merkle path, in the clear | Not built: about 900 bytes, above the smallest MTU |
| A member with its own certificate, in the clear | Chosen: under 500 bytes, and 64 more for each member of the document |

An introduction answers a beacon with an unknown key, so a current peer in contact gets none. The sender introduces the receiver too, which replaced three special cases:
a lost data directory, a replaced key beside an old document, and `--restore-key`.

A wiped node would fall back to `public_keys`, which still has removed peers. Its key directory therefore keeps one version for each member that has had a key revoked.

## What the simulator found

- Removing a gateway stalled pushes. Stations stopped watching it, so it never became silent, and its claims counted for ever. Removed nodes now keep an entry everywhere.
- Gateways that were wiped, with an old cluster file, dropped the only surviving station as unknown, and it saw no wrong key to answer. A ground node now also introduces itself to the peers that it should hear and does not. Limiting that to members that had changed since the first document failed when the first document added one.

- A satellite never met the station that replaced its only one (seed 99001133). I suspected the missing first document, but the cause was the new station's clock, which
  was 245 s ahead: it introduced itself only within its planned passes. It now also takes turns through all satellites, 16 a second, so the plan only accelerates the search.

## Catching up over crosslinks

| Option | Outcome |
|---|---|
| The station's introduction travels down the circuit | Not built. The satellite requests no circuit to a station that it has never heard of. |
| Neighbors serve the document, in their messages | Not built. Those need the pair key, so introductions would still be necessary, and it is a second download path. |
| Neighbors introduce themselves and the changed stations | Chosen. Each member has its own certificate, so anyone can pass it on. The satellite then gets the document in an ordinary relayed contact. |

A chain catches up one hop after the other. The stations go out at the next search, not as an answer, so a forged introduction cannot multiply the traffic.

## Removals

The absence of a node from the cluster file was its removal. An outdated file and a deliberate deletion have the same bytes, so no check of the file can tell them apart, and a check
for pending transfers misses an idle node. Each removal now needs `--remove NAME`, which `--force` does not imply.

## What remains

- With crosslinks, a rotation still waits for every satellite, because a satellite that catches up relays nothing meanwhile.
- A gateway opens a satellite's logs by name, so a rename or a replacement under one name needs its restart. The link threads likewise choose each peer's transport once.
- The payload key's secret must reach the gateways by file, and the fleet key cannot be rotated over the links.

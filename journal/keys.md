# Keys and their rotation

## Problem

One station's keys must not let it act as another node. The fleet grows to 1,160 nodes, nodes are added while it
runs, and an orbital node may get new key files days after a ground node.

## Key structure

| Option | Outcome |
|---|---|
| One fleet key | Any station could forge custody signals and files. |
| A random key for each pair | 672,220 secrets, a change to every node's secrets for each new node, and no signatures. |
| One Ed25519 key for each node, with pair keys from X25519 on first use | Chosen. A new node changes only public data. |

`obt keygen` for 1,160 nodes took 0.43 s and wrote 114 MB (one run), nearly all of it copies of the public list.
Hard links would save that space, but editing one node's list in place would then change every node's.

Traffic keys come from random boot ids, not from durable counters: a rolled-back disk would restore a counter and
reuse nonces.

## Rotation

| Option | Outcome |
|---|---|
| One step: use the new key and accept both | A node that has reloaded cannot be heard by one that has not. |
| One step, with the next key always distributed in advance | Whoever copies a key directory also gets the next key, so a rotation does not lock them out. |
| Three steps: stage, activate, retire | Chosen. Any two nodes that are one step apart communicate. |

These options were compared by reasoning; only the last was built.

## Pending transfers across a key change

The first rule was that an operator waits for pending transfers before retiring a key. A trial that ignored it left a
push queued for ever: the ground rejected its manifest, and the source may already be deleted. The ground cannot even
know what is pending on a node out of contact, and a stolen key cannot wait. An orbital node now signs its pending
manifests again when its key changes. It detects the change by a stored signature of a fixed text, which costs one
signature at start-up instead of one verification for each manifest.

The [fleet document](fleet-document.md) has since replaced the copying of lists, and lets nodes rotate their own keys.

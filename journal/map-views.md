# Who gets which part of the map

In 0.2.0 every relay held the whole map, and so its competitors' prices and each pair's declared rate. One token, which every carrier had, also
opened every bank's advice. A relay needs none of that: it forwards on its own links, and must only know that a plan is one that the map allows.

## Cutting the map

| Option | Why not |
|---|---|
| The operator signs a map for each node | 640 signatures, and the keys of all nodes 640 times: a file of tens of megabytes for `close`. Nothing ties the maps to one version |
| A Merkle tree over the rows | A proof for each row, and a node cannot tell that rows were left out of its view |
| Encrypt each part to its node | Every key change re-encrypts, and a stolen key opens old maps |
| **One root with a flat list of the parts' hashes** | 32 bytes a node, beside the 120 that its name, address and key already take |

A tree would save a fifth of the root and add code. The coordinator cuts a view by slicing the signed bytes, with no key and no copy, which matters since every node asks at once.

A hash of a price is no secret, as prices are few and round. So each part has a salt. It is derived from the operator's private key, and not drawn at random, so that signing
twice gives the same bytes, and the planning digest can stay the same across a change of keys.

## A relay that knows no session

It must still refuse a plan that the map does not allow, while maps change at different moments on different nodes.

- An entry signed for one version fails on every node that is a version ahead, and a gateway that cannot reach the coordinator would stop at the next map.
- An entry that any version accepts can never be taken back.

So an entry keeps its bytes until its terms change, and the root lists the hashes of those in force. A later map's entry passes by its signature. The one case that
stops an honest gateway is to be two versions behind a change to its own session's terms.

## Knowing a node

A fixed signature would be a bearer token by another name. A challenge needs a round trip and state at one coordinator. A signed time needs clocks, but a wrong clock must
not keep a node from a revocation, so the node signs the *coordinator's* time, which a refusal tells it.

A withdrawn key still gets the root. Refusing it outright left a revoked node running on its old map, dialling for ever, with `key_enrolled` at 1.

## Replaced in one step

The manual gave one procedure for a stolen key and for a lost one. The map must now tell them apart, since a stolen key must not restore a disk or prove a receipt. Taking
both as lost is silent and wrong after a theft. Taking both as stolen is loud, and is undone by one cell, so that is the default.

## An old map

A node with an empty `data_dir` and no `map_file` took any map that the operator ever signed, if its only coordinator lied. A node that was never given the new one was no better off.

| Option | Why not |
|---|---|
| Maps expire | The whole mesh stops when the operator forgets to sign |
| A node stops once a neighbour proves that there is a newer version | A coordinator that dies halfway through a change stops every node that it had not reached |
| A gateway waits for z + 1 uplinks to agree | With z + 1 uplinks and z down, it would never start, and promise 4 says that it must |
| **Neighbours pass on the root, and a node takes its keys** | A hundred kilobytes on one link for each node, and only when no coordinator has brought the map in 3 s |

The root is what every node may see anyway, and is its own proof, so no new signature was needed. It is pulled and not pushed: a push on all of `close`'s links would be half a gigabyte for each map.

The wait at a gateway's start has an end, for the reason in the third row. So someone who holds the coordinator and a revoked key, and can also keep every honest uplink down, still has the
old map's keys until one comes up. The price of the whole is that a stolen operator's key now needs only one enrolled node to spread a map's keys, and not the coordinator. The cure is the same.

## Sending only what changed

With 900 nodes and 29,922 sessions, each version was 643 MB of views, since every node gets the root and its 16 bytes for each session.

| Option | Why not |
|---|---|
| Compress the view | The root is hashes and keys |
| Sign a list of changes | A second signed format, and a node could no longer check a map by itself |
| A tree over the entries | Every plan would carry a proof, which changes with each version |
| One Zstandard patch for each node's whole view | The root would be compressed 900 times, on the coordinator's loop |
| **A patch for each piece, so that the root and the links are compressed once** | Built. The others were not |

A new price, rate and key together now take 26 MB, and 0.53 CPU-s for all 900 nodes. Of a node's 29.2 kB, 28.8 are the parts' hashes, whose salts change with each version. Salts that
lasted would remove those, but would show every relay whose prices and sessions had changed.

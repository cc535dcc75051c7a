# Testing upgrades from the real release

## The problem

`tests/upgrade` moved a mesh to a patched copy of the same tree. That shows that this release tolerates unknown fields. It cannot show what a change does to stored data, or to a mesh in which old and new nodes meet.
Those were tried by hand, once for each release.

## Options

| | Verdict |
|---|---|
| Keep stores of the old release as fixtures | Already done for formats. No old code runs, so it misses mixed meshes |
| Run old nodes outside the lab | The lab's links, faults and the history checker would not apply to them |
| Teach the lab a program for each node | The settings, keys and first map would still be the new release's |
| **Let the old lab supervise, and swap the program under it** | Chosen. It starts nodes by its own path, so a three-line script there picks the release for each node. Neither lab changed |

The history checker then gets mixed releases with every fault that it has: a backup of the old release is restored under the new one, and the new operator signs maps for old nodes.

## Costs

Building the old release takes 2,240 CPU-s with no compiler cache. The shared memory between a lab and its nodes must keep its layout, or these tests break.
The test on a patched copy stays, since only it can check a wire version that does not exist yet.

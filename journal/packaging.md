# The package, and testing the deployment page

## The test runs the page

A test with its own copy of the steps passes while the page rots. `tests/install/deploying_test.py` reads the scripts
out of `docs/operators/deploying.md`, and runs each on the machines that its heading names.

| A machine as | For | Against |
|---|---|---|
| A network namespace, with the package installed on the host | Simple | Changes the host, and all nodes share `/etc/relaymesh`, so the page's paths cannot be used |
| A debootstrap root each | Really bare | Needs a mirror, and ten copies of it |
| Network, mount, host-name and process namespaces, with overlays on `/etc`, `/usr`, `/var`, `/srv` and `/mnt` | The page runs unchanged, `apt-get install` included, and all vanishes with the test | Has the host's other packages |

The third was taken: ten machines and the whole page take 25 s. What it cannot show was checked by hand. In a
`debootstrap --variant=minbase` root of Debian 12, the package installs with the dependencies that it declares, makes a
key and plans the example network.

systemd is not the first process in those machines. A stand-in takes the command, user, folders, umask and capabilities
from the installed units, so their sandbox is not exercised. `systemd-analyze verify` accepts the units, and `strace`
over a lab run showed no system call outside `@system-service`.

## What following the page found

- `relaymesh relay` did not exist. The lab starts the role directly, so every other test had passed without it.
- A node listened on its own address in the map. Debian's `/etc/hosts` commonly gives the machine's own name
  127.0.1.1, where no neighbour can reach it. This was seen by reading the listener, after which the examples got
  `listen`, and the test's machines that same `/etc/hosts`.

## Two users

The hot folders need to write the bank's files and to hold `CAP_LEASE`. The gateway needs the node's key. Neither
needs what the other has, so they are `relaymesh-bank` and `relaymesh`. The key is under `/etc` and not in the data
folder, so that replacing a failed disk or restoring its backup does not touch it.

## The how-to pages are their own tests

A page that is only read goes stale, so `tests/install` runs each script on the machines that the page names. Real systemd
cannot be the first process of a plain namespace, so a stand-in runs the units. It leaves out their sandbox: instead, a
traced lab run was checked to use no system call outside `@system-service`.

| Way to test the upgrade from 0.2.0 | Why not |
|---|---|
| Build 0.2.0 in CI | Minutes of compiling, and it needs the history |
| Keep its binary | 57 MB, and tied to one architecture |
| Keep the disks that it left (chosen) | 22 KB. It does not run the old package's own scripts, which was done once by hand |

Following the pages showed three things. The nodes' token could be changed only by a restart that cut off every node, so it
now reloads and can overlap. Building the package needed `file`, which only the tests' list had. And a file that is renamed
into a hot folder while its service restarts waits for a marker. The file's times cannot settle that: a change of mode after a
writer's death looks the same as a rename. So the pages say it, and the tests that restart the service use markers.

## Shared or built in

Everything was once built in, for a relay's memory. That kept security updates from OpenSSL, and built in libcsv and libquadmath, whose LGPL asks that they can be replaced.
Those, libsodium and zstd are now the system's. The LP solver and its BLAS stay built in, since a system's BLAS may start a pool of threads in every node, or round
differently on two coordinators, whose advice must agree.

"""What `send --all` uploads and spools at a hub, through a kill of the command and then of the gateway.

From the project's root: RELAYMESH=build/relaymesh PYTHONPATH=tests/mesh python3 bench/channels/send_all.py
"""

import argparse
import os
import subprocess
import time

from fixture import PROGRAM, MeshTest, eventually, parallel_paths


def measure(mesh: MeshTest, options: argparse.Namespace) -> None:
    network = parallel_paths(3, mbps=options.mbps)
    for peer in (f"p{number}" for number in range(1, options.peers)):
        network.nodes.append((peer, "site", "", peer, 100_000))
        network.sessions.append(("a", peer, 0.1, 1))
        for relay in ("r1", "r2", "r3"):
            network.connect(peer, relay)
    lab = mesh.start(network)
    gateway, node, file = lab.gateway("a"), lab.nodes()["a"], mesh.folder() / "report"
    file.write_bytes(os.urandom(options.mb * 10**6))
    command = [str(PROGRAM), "send", "--all", str(file), "--gateway", gateway.url]
    environment = {"RELAYMESH_TOKEN": node["token"]}
    began = time.monotonic()

    def accepted() -> int:
        return sum(session["accepted_through"] for session in gateway.status()["sessions"])

    def show(stage: str) -> None:
        disk_mb = subprocess.check_output(["du", "-sBMB", node["data_dir"]], text=True).split()[0]
        print(f"{time.monotonic() - began:.1f} s, {stage}: {accepted()} batches, {disk_mb} on the disk", flush=True)

    with subprocess.Popen(command, env=environment) as first:
        eventually(accepted, "one was accepted")
        first.kill()
    show("the command was killed")
    with subprocess.Popen(command + (["--no-wait"] if options.spool_only else []), env=environment,
                          stdout=subprocess.PIPE, text=True) as second:
        before = accepted()
        eventually(lambda: accepted() >= min(before + 1, options.peers), "the repeat had begun")
        lab.fault("kill", "a")
        lab.fault("start", "a")
        table = second.communicate()[0]
    show(f"the gateway was killed, and the repeat ended with {second.returncode} and {table.count('stored')} stored")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--peers", type=int, default=299)
    parser.add_argument("--mb", type=int, default=200)
    parser.add_argument("--mbps", type=float, default=1000, help="of each of the hub's three uplinks")
    parser.add_argument("--spool-only", action="store_true", help="for a disk that cannot hold every peer's copy")
    test = MeshTest()
    try:
        measure(test, parser.parse_args())
    finally:
        test.doCleanups()

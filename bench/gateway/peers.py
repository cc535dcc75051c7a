#!/usr/bin/python3
"""Times the product in turn with what a bank might use instead, on one machine and one file system.

    PYTHONPATH=tests/mesh bench/gateway/peers.py [--megabytes N] [--messages N] [--rounds N] [--dir FOLDER]

One large file goes by `relaymesh send` and by `rsync --fsync` over ssh. Small messages, each durable before the next,
go to a gateway and to a quorum queue of RabbitMQ. It needs Debian's rsync, openssh-server, rabbitmq-server and
python3-pika, and starts servers of its own on loopback.
"""

import argparse
import filecmp
import http.client
import importlib
import os
import socket
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

from fixture import Api, Lab, eventually, parallel_paths, relaymesh

# Takes the round's number, checks what arrived, and gives the seconds that sending took.
Trial = Callable[[int], float]


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def serve(stack: ExitStack, port: int, *words: object, **environment: object) -> None:
    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    settings = {**os.environ, **{name: str(value) for name, value in environment.items()}}
    server = stack.enter_context(subprocess.Popen([*map(str, words)], env=settings, stdout=subprocess.DEVNULL))
    stack.callback(server.terminate)
    eventually(listens, f"{words[0]} listened")


def seconds_of(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def check_and_remove(copy: Path, file: Path) -> None:
    assert filecmp.cmp(copy, file, shallow=False)
    copy.unlink()


def by_rsync(stack: ExitStack, work: Path, file: Path) -> Trial:
    port, key = free_port(), work / "key"
    subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", key], check=True)
    (work / "hosts").write_text(f"[127.0.0.1]:{port} {key.with_suffix('.pub').read_text()}")
    if os.geteuid() == 0:
        Path("/run/sshd").mkdir(exist_ok=True)
    serve(stack, port, "/usr/sbin/sshd", "-D", "-f", os.devnull, "-h", key, f"-oListenAddress=127.0.0.1:{port}",
          f"-oAuthorizedKeysFile={key}.pub", "-oAuthenticationMethods=publickey", "-oStrictModes=no", "-oPidFile=none")
    ssh = f"ssh -F none -p {port} -i {key} -oUserKnownHostsFile={work}/hosts -c aes128-gcm@openssh.com"
    words = ["rsync", "--fsync", "--rsh", ssh, str(file), f"127.0.0.1:{work}/copy"]

    def trial(_: int) -> float:
        seconds = seconds_of(lambda: subprocess.run(words, check=True))
        check_and_remove(work / "copy", file)
        return seconds

    return trial


def by_send(lab: Lab, work: Path, file: Path) -> Trial:
    def at(bank: str) -> list[object]:
        (work / f"{bank}.token").write_text(lab.gateway(bank).token)
        return ["--gateway", lab.gateway(bank).url, "--token-file", work / f"{bank}.token"]

    def trial(number: int) -> float:
        os.link(file, work / f"file-{number}")
        seconds = seconds_of(lambda: relaymesh("send", "b", work / f"file-{number}", *at("a")))
        check_and_remove(Path(relaymesh("receive", "a", work / "incoming", *at("b")).stdout.strip()), file)
        return seconds

    return trial


def by_queue(stack: ExitStack, work: Path, messages: list[bytes]) -> Trial:
    port, mapper = free_port(), free_port()
    serve(stack, mapper, "epmd", "-address", "127.0.0.1", "-port", mapper)
    serve(stack, port, "/usr/lib/rabbitmq/bin/rabbitmq-server", HOME=work, ERL_EPMD_PORT=mapper,
          RABBITMQ_NODENAME="bench@localhost", RABBITMQ_NODE_IP_ADDRESS="127.0.0.1", RABBITMQ_NODE_PORT=port,
          RABBITMQ_DIST_PORT=free_port(), RABBITMQ_MNESIA_BASE=work / "queues", RABBITMQ_LOG_BASE=work,
          RABBITMQ_SERVER_ADDITIONAL_ERL_ARGS="-kernel inet_dist_use_interface {127,0,0,1}",
          RABBITMQ_ENABLED_PLUGINS_FILE=work / "plugins")
    pika = importlib.import_module("pika")  # It has no types, and the tests do not install it.
    connection = pika.BlockingConnection(pika.ConnectionParameters("127.0.0.1", port, heartbeat=0))
    channel = stack.enter_context(connection).channel()
    channel.queue_declare("batches", durable=True, arguments={"x-queue-type": "quorum"})
    channel.confirm_delivery()

    def trial(_: int) -> float:
        seconds = seconds_of(lambda: [channel.basic_publish("", "batches", message) for message in messages])
        assert all(channel.basic_get("batches", auto_ack=True)[2] == message for message in messages)
        return seconds

    return trial


def by_put(sender: Api, receiver: Api, messages: list[bytes]) -> Trial:
    def submit(first: int) -> None:
        connection = http.client.HTTPConnection(sender.url.removeprefix("http://"))
        headers = {"Authorization": f"Bearer {sender.token}"}
        for seq, message in enumerate(messages, first):
            connection.request("PUT", f"/v1/outbox/a/{seq}?wait=0", message, headers)
            answer = connection.getresponse()
            assert answer.read() and answer.status in (200, 202)

    def trial(number: int) -> float:
        first = 2 + number * len(messages)
        seconds = seconds_of(lambda: submit(first))
        assert all(receiver.read("b", seq) == message for seq, message in enumerate(messages, first))
        return seconds

    sender.send("a", "warm-up", b"")
    return trial


def compare(rounds: int, amount: float, unit: str, ours: Trial, peer: str, theirs: Trial) -> None:
    rates = [(amount / ours(number), amount / theirs(number)) for number in range(rounds)]
    for name, column in zip(("relaymesh", peer), zip(*rates)):
        print(f"{name}: {', '.join(f'{rate:,.1f}' for rate in column)} {unit}")
    print(f"relaymesh has {statistics.median(own / other for own, other in rates):.2f} times the rate of {peer}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--megabytes", type=int, default=2000)
    parser.add_argument("--messages", type=int, default=2000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--dir", help="on the file system to be measured")
    given = parser.parse_args()
    with ExitStack() as stack:
        work = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=given.dir)))
        network = parallel_paths(3, mbps=20_000, latency_ms=0.1)
        network.sessions = [(*ends, 20_000, 1) for ends in ("ab", "ba")]
        lab = Lab(work / "lab")
        relaymesh("lab", "up", network.write(work / "network"), "--dir", lab.dir)
        stack.callback(lab.down)
        file = work / "file"
        with open(file, "wb") as output:
            output.writelines(os.urandom(1_000_000) for _ in range(given.megabytes))
            os.fsync(output)
        compare(given.rounds, given.megabytes / 125, "Gbit/s", by_send(lab, work, file),
                "rsync", by_rsync(stack, work, file))
        messages = [os.urandom(3000) for _ in range(given.messages)]
        compare(given.rounds, given.messages, "a second", by_put(lab.gateway("b"), lab.gateway("a"), messages),
                "RabbitMQ", by_queue(stack, work, messages))


if __name__ == "__main__":
    main()

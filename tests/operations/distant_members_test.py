"""The members of a group are in different data centres, and the bank must still answer as a whole."""

import socket
import threading
import time
from contextlib import suppress

from fixture import PROGRAM, eventually, relaymesh
from group_site import GroupSite

DELAY_S = 0.01


def pass_on_late(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 20):
            time.sleep(DELAY_S)
            sink.sendall(data)
    with suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


class DistantMembersTest(GroupSite):
    def distant(self, address: str) -> str:
        """Another address for it, from which everything comes late."""
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))

        def join(caller: socket.socket) -> None:
            with caller, suppress(OSError), socket.create_connection(("127.0.0.1", int(address.split(":")[1]))) as far:
                for end in (caller, far):
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=pass_on_late, args=(far, caller), daemon=True).start()
                pass_on_late(caller, far)

        def serve() -> None:
            with suppress(OSError):
                while True:
                    threading.Thread(target=join, args=(listener.accept()[0],), daemon=True).start()

        threading.Thread(target=serve, daemon=True).start()
        return f"127.0.0.1:{listener.getsockname()[1]}"

    def test_the_batches_that_a_member_owns_hide_none_that_another_does(self) -> None:
        self.lab.fault("kill", "a")
        members = [f"--member={number}={self.distant(self.addresses[number])}" for number in (1, 2, 3)]
        relaymesh("group", "create", self.settings_of(1), *members)
        for number in (1, 2, 3):
            self.spawn(PROGRAM, "gateway", self.settings_of(number))
        self.await_members(1, 2, 3)
        for peer in "bc":
            eventually(lambda: self.lab.gateway(peer).put("a", "x", b"1").status == 200, "it was stored")

        def owners() -> set[int | None]:
            shards = self.apis[1].request("GET", "/v1/group").json()["shards"]
            return {shard["owner"] for shard in shards if shard["peers"]} - {None}

        def shows_both(number: int, wait: int) -> bool:
            news = self.apis[number].request("GET", f"/v1/inbox?wait={wait}").json()
            return {batch["from"] for batch in news.get("batches", [])} == {"b", "c"} and len(owners()) == 2

        for number in (1, 2, 3):
            for wait in (0, 30):
                eventually(lambda: shows_both(number, wait), f"member {number} showed the batches of both owners")

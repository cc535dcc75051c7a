"""The Java client, behind proxies that fail or buffer."""

import threading
import time
import unittest

from client_test import ClientTest
from proxies_test import Proxy, ask, bare_answer

#: The client's first try at an upload gives up after 30 s of silence.
PASSING_ON_S = 35


class ProxyTest(ClientTest):
    def test_a_dead_members_proxy_is_left(self) -> None:
        dead = Proxy(self, self.a, lambda _: (bare_answer(502), True))
        self.assertEqual(self.send_all("pay", urls=f"{dead.url},{self.a.api}")[0]["seq"], 1)

    def test_a_file_crosses_though_a_proxy_is_slow_to_pass_it_on(self) -> None:
        uploads = []
        hung_up = threading.Event()

        def buffer(request: bytes) -> tuple[bytes, bool]:
            if request.startswith(b"PUT"):
                uploads.append(request)
                if len(uploads) > 2:
                    return bare_answer(400), False
                if len(uploads) == 1:
                    hung_up.wait()
                    return b"", False
                hung_up.set()
                time.sleep(PASSING_ON_S)
            return ask(self.a, request), True

        (self.files / "file").write_bytes(bytes(3_000_000))
        self.send_all({"id": "file", "file": str(self.files / "file")}, urls=Proxy(self, self.a, buffer).url)
        self.assertEqual(len(uploads), 2)


if __name__ == "__main__":
    unittest.main()

"""The commands behind a proxy that ends connections, and the gateway before the habits of stock HTTP clients."""

import contextlib
import os
import re
import socket
import subprocess
import threading
import time
import unittest
from collections.abc import Callable
from email.utils import parsedate_to_datetime
from urllib.parse import urlsplit

from banks import Bank, TwoBanks, contents_of, multipart
from fixture import PATIENCE_S, eventually

LIMIT_BYTES = 700_000


def connect(bank: Bank) -> socket.socket:
    return socket.create_connection(("127.0.0.1", urlsplit(bank.api).port or 0), PATIENCE_S)


def read_head(read_line: Callable[[], bytes]) -> bytes:
    """Empty if the connection has ended."""
    head = b""
    while not head.endswith(b"\r\n\r\n"):
        if not (line := read_line()):
            return b""
        head += line
    return head


def length_in(head: bytes) -> int:
    stated = re.search(rb"(?i)\ncontent-length: (\d+)", head)
    return int(stated[1]) if stated else 0


def bare_answer(status: int) -> bytes:
    return b"HTTP/1.1 %d No\r\nContent-Length: 0\r\nConnection: close\r\n\r\n" % status


class Proxy:
    """Stands between a bank's commands and its gateway, and passes whole requests and answers.

    `handle` is given each request. It returns what to answer, and whether to keep the connection."""

    def __init__(self, test: unittest.TestCase, bank: Bank, handle: Callable[[bytes], tuple[bytes, bool]]) -> None:
        self._handle = handle
        self._listener = test.enterContext(socket.create_server(("127.0.0.1", 0)))
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        bank.environment["RELAYMESH_GATEWAY"] = self.url
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=self._serve, args=(self._listener.accept()[0],), daemon=True).start()

    def _serve(self, client: socket.socket) -> None:
        with client, client.makefile("rb") as stream, contextlib.suppress(OSError):
            keeps = True
            while keeps and (head := read_head(stream.readline)):
                answer, keeps = self._handle(head + stream.read(length_in(head)))
                client.sendall(answer)


def ask(bank: Bank, request: bytes, patience_s: float = PATIENCE_S) -> bytes:
    with connect(bank) as gateway, gateway.makefile("rb") as stream:
        gateway.settimeout(patience_s)
        gateway.sendall(request)
        head = read_head(stream.readline)
        return head + stream.read(length_in(head))


class CutDownloadsTest(TwoBanks):
    def setUp(self) -> None:
        super().setUp()
        self.await_session()
        self.bodies = [b"first", os.urandom(4 * LIMIT_BYTES), b"last"]
        for number, body in enumerate(self.bodies):
            self.send(f"batch{number}", body)

    def cut(self, request: bytes) -> tuple[bytes, bool]:
        answer = ask(self.b, request)
        return answer[:LIMIT_BYTES], len(answer) <= LIMIT_BYTES

    def receive(self, status: int = 0) -> list[bytes]:
        self.b.command("receive", "bank-a", self.files / "in", status=status)
        return list(contents_of(self.files / "in").values())

    def test_a_batch_that_no_answer_can_hold_arrives_in_ranges(self) -> None:
        starts: list[int] = []

        def handle(request: bytes) -> tuple[bytes, bool]:
            starts.extend(map(int, re.findall(rb"\nRange: bytes=(\d+)-", request)))
            return self.cut(request)

        Proxy(self, self.b, handle)
        self.assertEqual(self.receive(), self.bodies)
        self.assertEqual(len(starts), 4)
        self.assertEqual(starts, sorted(set(starts)))

    def test_the_next_member_is_asked_for_the_rest(self) -> None:
        requests: list[bytes] = []

        def pass_whole(request: bytes) -> tuple[bytes, bool]:
            requests.append(request)
            return ask(self.b, request), True

        members = [Proxy(self, self.b, handle).url for handle in (self.cut, pass_whole)]
        # The large batch is then the first of its answer.
        self.b.collect(1)
        self.b.environment["RELAYMESH_GATEWAY"] = ",".join(members)
        self.assertEqual(self.receive()[-2:], self.bodies[1:])
        self.assertIn(b"\nRange: bytes=", b"".join(requests))

    def test_a_whole_batch_in_place_of_the_rest_replaces_the_part(self) -> None:
        def handle(request: bytes) -> tuple[bytes, bool]:
            whole = re.sub(rb"(If-)?Range: .*\n", b"", request)
            return self.cut(request) if whole == request else (ask(self.b, whole), True)

        Proxy(self, self.b, handle)
        self.assertEqual(self.receive(), self.bodies)

    def test_a_batch_is_read_whole_again_if_ranges_are_refused(self) -> None:
        refused = threading.Event()

        def handle(request: bytes) -> tuple[bytes, bool]:
            if b"\nRange:" in request:
                refused.set()
                return bare_answer(403), False
            return (ask(self.b, request), True) if refused.is_set() else self.cut(request)

        Proxy(self, self.b, handle)
        self.assertEqual(self.receive(), self.bodies)
        self.assertTrue(refused.is_set())

    def test_answers_that_get_no_further_end_the_command(self) -> None:
        Proxy(self, self.b, lambda request: self.cut(re.sub(rb"(If-)?Range: .*\n", b"", request)))
        self.assertEqual(self.receive(status=1), self.bodies[:1])

    def test_a_rest_from_the_wrong_place_is_never_handed_over(self) -> None:
        Proxy(self, self.b, lambda request: self.cut(re.sub(rb"bytes=\d+-", b"bytes=-9", request)))
        self.assertEqual(self.receive(status=1), self.bodies[:1])


class EndedRequestsTest(TwoBanks):
    def end_polls(self, bank: Bank, last_word: bytes) -> list[bytes]:
        """Gives the requests that have outlasted the proxy's limit."""
        ended: list[bytes] = []

        def handle(request: bytes) -> tuple[bytes, bool]:
            is_poll = re.search(rb"[?&]wait=\d\d", request.split(b"\n")[0])
            try:
                return ask(bank, request, 1 if is_poll else PATIENCE_S), False
            except TimeoutError:
                ended.append(request)
                return last_word, False

        Proxy(self, bank, lambda request: (handle(request)[0].replace(b"\r\n", b"\r\nConnection: close\r\n", 1), False))
        return ended

    def test_receive_waits_for_longer_than_a_proxy_allows(self) -> None:
        self.await_session()
        for number, (source, last_word) in enumerate((("bank-a", bare_answer(504)), ("bank-a", b""),
                                                      ("--all", bare_answer(503)))):
            with self.subTest(source=source, last_word=last_word):
                ended = self.end_polls(self.b, last_word)
                folder = self.files / "in" / ("" if source == "--all" else "bank-a")
                receive = self.spawn(self.b, "receive", source, folder, "--wait", "600", stdout=subprocess.PIPE)
                eventually(lambda: len(ended) >= 2 or receive.poll() is not None, "two polls were ended")
                self.send(f"late{number}", b"1")
                self.assertIn(b"-late%d\n" % number, receive.communicate(timeout=PATIENCE_S)[0])
                self.assertEqual(receive.returncode, 0)

    def close_under_first_upload(self, then: bytes = b"") -> list[bytes]:
        """The gateway has it all the same. Later uploads are answered with `then`, if that is given."""
        uploads: list[bytes] = []

        def handle(request: bytes) -> tuple[bytes, bool]:
            answer = ask(self.a, request)
            if not re.match(rb"(PUT|POST) /v1/outbox/", request):
                return answer, True
            uploads.append(request)
            return (b"", False) if len(uploads) == 1 else (then or answer, True)

        self.await_session()
        Proxy(self, self.a, handle)
        for name in "abc":
            (self.files / name).write_text(name)
        return uploads

    def test_send_repeats_an_upload_whose_kept_connection_was_closed(self) -> None:
        for names in ("a", "bc"):
            uploads = self.close_under_first_upload()
            self.a.command("send", "bank-b", *(self.files / name for name in names))
            self.assertEqual(len(uploads), 2)
        self.assertEqual([batch["id"] for batch in self.b.curl("GET", "/v1/inbox/bank-a").json["batches"]], list("abc"))

    def test_a_refusal_of_the_repeat_leaves_the_first_upload_in_doubt(self) -> None:
        refusal = b'{"error": "infeasible", "message": "refused"}'
        self.close_under_first_upload(b"HTTP/1.1 422 No\r\nContent-Length: %d\r\n\r\n%s" % (len(refusal), refusal))
        self.assertIn("may have been accepted", self.a.command("send", "bank-b", self.files / "a", status=1))


class StockClientsTest(TwoBanks):
    def post_named(self, parameters: str) -> str:
        return self.a.post(multipart([(f"Content-Disposition: form-data; name=batch; {parameters}", b"1")])).outcome

    def test_a_form_may_name_a_file_as_dotnet_does(self) -> None:
        self.await_session()
        forms = {"pay-1.xml": "filename=pay-1.xml; filename*=utf-8''pay-1.xml",
                 "at 5%.xml": "filename=\"at 5%.xml\"; filename*=utf-8''at%205%25.xml",
                 "für": "filename=\"=?utf-8?B?ZsO8cg==?=\"; filename*=utf-8''f%C3%BCr",
                 "alone": "filename*=UTF-8'en'alone"}
        for parameters in forms.values():
            self.assertEqual(self.post_named(parameters), "200", parameters)
        for unclear in ("filename=a; filename*=utf-8''b", "filename*=iso-8859-1''f%FCr", "filename*=utf-8''a%2",
                        "filename*=utf-8''a; filename*=utf-8''b", "filename*0=a; filename*1=b", "filename*=utf-8'a"):
            self.assertEqual(self.post_named(unclear), "400 bad_request", unclear)
        self.assertEqual([batch["id"] for batch in self.b.curl("GET", "/v1/inbox/bank-a").json["batches"]], list(forms))

    def test_ranges_methods_and_dates_are_as_rfc_9110_has_them(self) -> None:
        self.send("x", b"0123456789")
        for asked, status, body in (("Bytes=1-2", 206, b"12"), ("items=1-2", 200, b"0123456789")):
            answer = self.b.read(1, "--header", f"Range: {asked}")
            self.assertEqual((answer.status, answer.body), (status, body))
        refusal = self.b.curl("PATCH", "/v1/inbox/bank-a/1")
        self.assertEqual((refusal.status, refusal.headers["allow"]), (405, "GET, HEAD"))
        self.assertAlmostEqual(parsedate_to_datetime(refusal.headers["date"]).timestamp(), time.time(),
                               delta=PATIENCE_S)

    def test_an_epilogue_is_ignored_unless_it_could_be_the_rest_of_a_part(self) -> None:
        self.await_session()
        for head, outcome in (("Batch-Id: x\r\nContent-Length: 1", "200"), ("Batch-Id: y", "400 bad_request")):
            self.assertEqual(self.a.post(multipart([(head, b"1")]) + b"An epilogue.\r\n").outcome, outcome)

    def test_only_a_java_that_hangs_without_it_gets_100_before_a_refusal(self) -> None:
        for agent, statuses in (("Java-http-client/17.0.9", [b"100", b"401"]), ("Java-http-client/21.0.1", [b"401"]),
                                ("curl/7.88.1", [b"401"])):
            with connect(self.a) as gateway, gateway.makefile("rb") as stream:
                gateway.sendall(f"PUT {self.a.outbox('x')} HTTP/1.1\r\nUser-Agent: {agent}\r\n"
                                "Expect: 100-Continue\r\nContent-Length: 9\r\n\r\n".encode())
                self.assertEqual(re.findall(rb"HTTP/1.1 (\d+)", stream.read()), statuses)

    def test_a_refusal_reaches_a_client_that_first_sends_for_a_long_time(self) -> None:
        pieces = 24
        with connect(self.a) as gateway, gateway.makefile("rb") as stream:
            gateway.sendall(f"PUT {self.a.outbox('x')} HTTP/1.1\r\nContent-Length: {pieces}\r\n\r\n".encode())
            for _ in range(pieces):
                time.sleep(0.5)
                gateway.sendall(b"1")
            self.assertIn(b" 401 ", stream.readline())


if __name__ == "__main__":
    unittest.main()

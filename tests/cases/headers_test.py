"""docs/banks/api.md: the gateway ignores nothing that would change a request's meaning."""

from channel import PAYMENT, insist
from fixture import Answer
from plain_mesh import STOPPABLE, CaseTest
from waiting import day


class HeadersTest(CaseTest):
    def setUp(self) -> None:
        super().setUp()
        self.a = self.mesh(terms=STOPPABLE).start()["a"]
        self.pay = self.a.channel("b", "pay")
        self.pay.deliver("first")

    def test_a_repeat_with_another_correlation_id_is_refused_or_told(self) -> None:
        """The header is a property, and a repeat may change none but those for tracing."""
        receipt = self.pay.deliver("payment", headers={"Correlation-Id": "order-1"})
        self.assertEqual(receipt["properties"], {"correlation-id": "order-1"})
        repeat = self.pay.decide("payment", headers={"Correlation-Id": "order-2"})
        self.assertIn(repeat.status, (200, 409))
        self.assertTrue(repeat.status == 409 or "Batch-Properties-Dropped" in repeat.headers,
                        "the change was ignored in silence")

    def test_a_second_tracestate_line_is_kept_or_named_as_dropped(self) -> None:
        """Two lines mean the same as one with a comma. A proxy that adds its own entry sends two."""
        lines = {"traceparent": f"00-{'ab' * 16}-{'cd' * 8}-01", "tracestate": "bank=1", "Tracestate": "proxy=2"}
        answer = self.pay.decide("payment", headers=lines)
        self.assertIn(answer.status, (200, 400))
        is_kept = "proxy=2" in answer.json().get("properties", {}).get("tracestate", "")
        is_named = "tracestate" in answer.headers.get("Batch-Properties-Dropped", "")
        self.assertTrue(answer.status == 400 or is_kept or is_named, "the second line was left out in silence")

    def test_a_misspelt_expiry_header_stores_no_late_payment(self) -> None:
        for header in ("Batch-Expiry", "Batch_Expires"):
            answer = self.pay.decide(header, headers={header: f"{day(-1)}T00:00:00Z"}, details="required")
            self.assertNotEqual(answer.status, 200, f"with {header} it was stored a day late")
            self.assertIn(answer.status, (400, 410))

    def test_no_header_of_a_multipart_request_is_ignored_in_silence(self) -> None:
        def post(headers: dict[str, str]) -> Answer:
            body = b"--edge\r\nBatch-Id: payment\r\n\r\n" + PAYMENT + b"\r\n--edge--\r\n"
            headers["Content-Type"] = "multipart/mixed; boundary=edge"
            return insist(lambda: self.pay.request("POST", "outbox/b", body, headers), 200, 202, 400)

        self.assertEqual(post({"Batch-Expiry": f"{day(-1)}T00:00:00Z"}).status, 400)
        self.assertEqual(post({"Correlation-Id": "order-1"}).headers.get("Batch-Properties-Dropped"), "correlation-id")
        self.assertNotIn("Batch-Properties-Dropped", post({}).headers)

    def test_send_takes_no_compact_date_for_a_number_of_seconds(self) -> None:
        """Banks write a day as 20270109."""
        file = self.folder() / "payment.xml"
        file.write_bytes(PAYMENT)
        sent = self.a.command("send", "b", file, "--channel", "pay", "--expires", day(-1).replace("-", ""))
        self.assertNotEqual(sent.returncode, 0, "it was stored a day late")
        self.assertIn(self.pay.look_up("payment.xml").status, (404, 410))

"""A batch's properties, by HTTP and by command."""

import json
import unittest
from urllib.parse import quote

from banks import TwoBanks, contents_of, multipart

TRACE = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"


class PropertiesTest(TwoBanks):
    def verify(self, receipt: object, status: int = 0) -> str:
        (self.files / "receipt").write_text(json.dumps(receipt))
        return self.a.command("receipt", "verify", self.files / "receipt", "--map", self.lab.dir / "map",
                              "--operator-key", self.lab.dir / "operator.pub", status=status)

    def test_headers_reach_the_reader_the_lists_the_receipt_and_trace(self) -> None:
        receipt = self.send("a", b"<x/>", "-H", "Content-Type: text/xml", "-H", "X-Correlation-ID: c 7",
                            "-H", f"traceparent: {TRACE}", "-H", "Batch-Properties: JMSType=a+b, city=Z%C3%BCrich%2C",
                            "-H", "Batch-Properties: empty=")
        properties = {"JMSType": "a+b", "city": "Zürich,", "content-type": "text/xml", "correlation-id": "c 7",
                      "empty": "", "traceparent": TRACE}
        self.assertEqual(receipt["properties"], properties)
        read = self.b.read(1)
        self.assertEqual((read.headers["content-type"], read.headers["batch-properties"]),
                         ("application/octet-stream", "JMSType=a+b,city=Z%C3%BCrich%2C,content-type=text/xml,"
                                                      f"correlation-id=c%207,empty=,traceparent={TRACE}"))
        for bank, target in ((self.a, "/v1/outbox/bank-b"), (self.b, "/v1/inbox/bank-a"), (self.b, "/v1/inbox"),
                             (self.b, "/v1/trace/bank-a/c%207?property=correlation-id")):
            self.assertEqual(bank.curl("GET", target).json["batches"][0]["properties"], properties)
        self.assertIn('"a", 4 B', self.a.command("trace", "bank-b", "--property", "JMSType", "a+b"))
        self.assertIn("whose JMSType is", self.a.command("trace", "bank-b", "--property", "JMSType", "a", status=1))
        self.assertIn('property city is "Zürich,"', self.verify(receipt))
        self.assertIn("not what was signed", self.verify(receipt | {"properties": properties | {"city": "Bern"}}, 1))

        self.assertNotIn("properties", self.send("plain", b"x", "-H", "Content-Type: application/octet-stream"))
        repeat = self.a.put("plain", b"x", "-H", f"traceparent: {TRACE}")
        self.assertEqual((repeat.status, repeat.headers["batch-properties-dropped"]), (200, "traceparent"))
        self.assertEqual(self.a.put("a", b"<x/>", "-H", "Batch-Properties: city=Bern").outcome, "409 id_conflict")
        for bad in ("novalue", "a=1,a=2", "a b=1", "a=%zz", "a=%ff", "a=" + "x" * 4096):
            self.assertEqual(self.a.put("bad", b"x", "-H", f"Batch-Properties: {bad}").outcome, "400 bad_request", bad)

    def test_the_largest_cross_in_requests_for_many_batches(self) -> None:
        value = "é" * 2047
        parts = [(f"Batch-Id: {number}\r\nBatch-Properties: n{number}={quote(value)}", b"x") for number in range(3)]
        self.assertEqual([each["receipt"]["properties"] for each in self.a.post(multipart(parts)).json["batches"]],
                         [{f"n{number}": value} for number in range(3)])
        self.assertEqual(self.a.post(multipart(parts), "-H", "Batch-Properties: a=b").outcome, "400 bad_request")
        self.assertEqual(self.b.curl("GET", "/v1/inbox/bank-a/1/onward").body.count(quote(value).encode()), 3)

        for name in "xy":
            (self.files / name).write_text(name)
        sent = self.a.command("send", "bank-b", self.files / "x", self.files / "y", "--json",
                              "--property", "day=a=b,c", "--property", "run=7")
        self.assertEqual([json.loads(line)["properties"] for line in sent.splitlines()],
                         2 * [{"day": "a=b,c", "run": "7"}])
        self.b.command("receive", "bank-a", self.files / "in")
        self.assertEqual(len(contents_of(self.files / "in")), 5)


if __name__ == "__main__":
    unittest.main()

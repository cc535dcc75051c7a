"""Lists and resolves a fork that takes several pages, across a restart."""

import http.client
import shutil
import unittest
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from banks import TwoBanks
from fixture import PATIENCE_S, eventually

PAGE = 1000
IDS = [f"batch-{number}" for number in range(PAGE + 50)]


class ForksTest(TwoBanks):
    def submit(self, batch_id: str) -> int:
        connection = http.client.HTTPConnection(urlsplit(self.a.api).netloc, timeout=PATIENCE_S)
        try:
            connection.request("PUT", f"{self.a.outbox(batch_id)}?wait=0", b"x",
                               {"Authorization": f"Bearer {self.a.token}"})
            return connection.getresponse().status
        finally:
            connection.close()

    def test_a_fork_of_several_pages_is_never_denied_and_can_be_resent(self) -> None:
        with ThreadPoolExecutor(32) as pool:
            self.assertLessEqual(set(pool.map(self.submit, IDS)), {200, 202})
        self.send("last", b"x")
        self.a.back_up("late")
        for bank in (self.a, self.b):
            bank.kill()
            shutil.rmtree(bank.data_dir)
        for bank in (self.a, self.b):
            bank.start()
        self.await_session()
        self.send("other", b"y")
        self.a.kill()
        self.a.restore("late")
        self.a.start()
        self.await_session("forked")

        self.b.kill()
        self.a.kill()
        self.a.start()
        self.assertEqual(self.a.curl("GET", "/v1/forks/bank-b").outcome, "503 catching_up")
        resolving = self.a.curl("POST", "/v1/forks/bank-b/resolve", "--data", '{"resend": []}')
        self.assertEqual(resolving.outcome, "503 catching_up")
        self.b.start()
        eventually(lambda: self.a.curl("GET", "/v1/forks/bank-b").status == 200, "the fork was listed again")

        pages = [self.a.curl("GET", f"/v1/forks/bank-b?after={after}").json["in_doubt"] for after in (0, PAGE)]
        self.assertEqual([len(page) for page in pages], [PAGE, len(IDS) + 1 - PAGE])
        self.assertEqual(self.a.curl("GET", "/v1/trace/bank-b/last").outcome, "409 forked")
        self.assertEqual(self.a.command("fork", "list", "bank-b").count(" batch-"), len(IDS))
        self.assertEqual(self.a.command("fork", "resolve", "bank-b", "--resend-all").count("resending"), len(IDS) + 1)
        self.await_session()
        self.assertEqual(self.send("last", b"x")["seq"], len(IDS) + 2)


if __name__ == "__main__":
    unittest.main()

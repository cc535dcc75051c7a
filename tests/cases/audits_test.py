"""docs/banks/auditing.md: what a gateway signs for an auditor is true, and says what it lacks."""

import json
import os
import re
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from nodes import run
from plain_mesh import CaseTest, star
from waiting import awaited, day


class AuditsTest(CaseTest):
    def test_the_audit_log_of_several_workers_has_each_batch_once_and_no_renumbering(self) -> None:
        """The workers must overtake the log's reader, so the load lasts until they have, or for 60,000 batches."""
        mesh = self.mesh(star("abc"))
        a = mesh["a"]
        a.configure(workers=3)
        mesh.start()
        log, accepted = a.data / "audit.log", list[str]()

        def submit(client: int) -> None:
            while len(accepted) < 60_000 and not has_renumbered:
                batch = os.urandom(8).hex()
                if a.channel("bc"[client % 2]).put(batch, wait=client % 3).status in (200, 202):
                    accepted.append(batch)

        has_renumbered = False
        with ThreadPoolExecutor(24) as pool:
            clients = [pool.submit(submit, client) for client in range(24)]
            while not all(client.done() for client in clients):
                has_renumbered = b'"renumber"' in log.read_bytes()
                time.sleep(0.5)
        for client in clients:
            client.result()
        # The log follows the store, and a stop leaves the rest to the next start.
        awaited(lambda: set(re.findall(r'"id":"(\w+)","bytes"', log.read_text())) >= set(accepted), "all were logged")
        a.stop()
        lines = [json.loads(line) for line in log.read_text().splitlines()]
        self.assertNotIn("renumber", {line["action"] for line in lines}, "the log says that the store went back")
        logged = Counter(batch["id"] for line in lines for batch in line.get("batches", []))
        self.assertEqual([batch for batch in accepted if logged[batch] != 1], [])

    def test_the_bundle_of_a_period_says_that_a_lost_disk_took_some_of_its_receipts(self) -> None:
        """They had passed into the receiver's vault."""
        mesh, first_day, bundle = self.mesh(), day(), self.folder() / "b.bundle"
        for bank in "ab":
            mesh[bank].configure("batches", retention_seconds=1, name_retention_seconds=2)
        to_b = mesh.start()["a"].channel("b")
        receipts = [to_b.deliver(f"payment-{number}") for number in range(5)]
        mesh["b"].channel("a").collect(receipts[-1])
        to_b.deliver("later")
        awaited(lambda: to_b.look_up("payment-4").status == 404, "the sender forgot the names")
        mesh["b"].wipe()
        mesh.start()
        to_b.deliver("last")
        mesh["b"].channel("a").deliver("last")
        awaited(lambda: mesh["b"].metric("inbox_one_copy_batches") == 0, "the inbox was refilled")
        if mesh["b"].command("bundle", "export", "--from", first_day, "-o", bundle).returncode == 0:
            lines = [json.loads(line) for line in bundle.read_text().splitlines()]
            is_whole = {receipt["id"] for receipt in receipts} <= {line.get("id") for line in lines}
            self.assertTrue(is_whole or any(line.get("catching_up") for line in lines),
                            "no seal says that receipts are missing")

    def test_no_bundle_of_a_misspelt_channel_proves_that_nothing_was_sent(self) -> None:
        mesh, bundle = self.mesh(terms={"channels": "pay"}).start(), self.folder() / "a.bundle"
        mesh["a"].channel("b", "pay").deliver("payment")
        exported = mesh["a"].command("bundle", "export", "--channel", "payments", "-o", bundle)
        if exported.returncode == 0 and not exported.stderr and len(exported.stdout.splitlines()) <= 1:
            report = run("bundle", "verify", bundle, "--operator-key", mesh.operator_key, check=True).stdout
            self.assertIn("a to b", report, "an empty bundle is sealed, with no warning")

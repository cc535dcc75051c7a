"""docs/banks/auditing.md: a bank can export its receipts, however many of its payments were void."""

from channel import PAYMENT, Channel, expiring_in, insist
from known_bug import known_bug
from nodes import run
from plain_mesh import STOPPABLE, CaseTest, Mesh


def submit_payments(pay: Channel, thousands: int, void_one_in: int) -> None:
    late, in_time = expiring_in(-1), expiring_in(3600)
    for thousand in range(thousands):
        pay.submit_many((f"payment-{thousand}-{number}", PAYMENT, in_time if number % void_one_in else late)
                        for number in range(1000))


class ReceiptExportsTest(CaseTest):
    def assert_exports(self, mesh: Mesh) -> None:
        gateway, bundle = mesh["a"], self.folder() / "a.bundle"
        exported = gateway.command("bundle", "export", "--peer", "b", "-o", bundle)
        self.assertEqual(exported.returncode, 0, exported.stderr)
        self.assertLess(bundle.stat().st_size, 64 << 20)
        self.assertIn("Valid.", run("bundle", "verify", bundle, "--operator-key", mesh.operator_key, check=True).stdout)
        self.assertLess(len(gateway.channel("b", "pay").request("GET", "receipts/b").body), 4 << 20)

    def test_receipts_can_be_exported_after_an_outage_in_which_many_payments_expired(self) -> None:
        """Each receipt lists the void batches between it and a signed head. Slow syncs make sure that heads are few."""
        mesh = self.mesh(terms=STOPPABLE).start()
        pay = mesh["a"].channel("b", "pay")
        pay.deliver("first")
        mesh["b"].stop()
        submit_payments(pay, 10, void_one_in=2)
        mesh["b"].allow_slow_syncs()
        mesh.firewall.mute(mesh["b"])
        mesh["b"].start()
        mesh["b"].slow_syncs(1000)
        mesh.firewall.heal()
        pay.deliver("last")
        self.assert_exports(mesh)

    def revoke_after_void_payments(self, thousands: int) -> Mesh:
        """Each older receipt is then proved under the newest head, past every void batch that came after it."""
        mesh = self.mesh(terms=STOPPABLE).start()
        pay, enrolment = mesh["a"].channel("b", "pay"), mesh.enrolments["b"]
        pay.deliver("first")
        submit_payments(pay, thousands, void_one_in=2)
        pay.deliver("before")
        old, new = enrolment[1], run("key", "new", mesh["b"].key, check=True).stdout.split()[-1]
        mesh["b"].restart()
        for keys in ([f"{old} {new}", ""], [new, old]):
            enrolment[1:] = keys
            mesh.publish()
        pay.deliver("last")
        return mesh

    def test_receipts_can_be_exported_after_the_peers_key_is_revoked(self) -> None:
        self.assert_exports(self.revoke_after_void_payments(8))

    @known_bug("each receipt lists the later void batches")
    def test_the_answer_to_a_list_stays_small_after_the_peers_key_is_revoked(self) -> None:
        pay = self.revoke_after_void_payments(2)["a"].channel("b", "pay")
        pay.await_comparison()
        sent = pay.request("GET", "outbox/b", after=1).json()["batches"]
        body = b"".join(f"--edge\r\nBatch-Id: {batch['id']}\r\nBatch-Expires: {batch['expires_at']}\r\n\r\n".encode()
                        + PAYMENT + b"\r\n" for batch in sent[1:400:2]) + b"--edge--\r\n"
        headers = {"Content-Type": "multipart/mixed; boundary=edge"}
        answer = insist(lambda: pay.request("POST", "outbox/b", body, headers), 200)
        self.assertLess(len(answer.body), 4 << 20, "each receipt lists the later void batches")

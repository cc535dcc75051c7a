"""docs/operators/billing.md: a true invoice passes, and a false one does not."""

import os
import subprocess
import time

from billing import Controller, disputed, rows_of
from known_bug import known_bug
from operator_tools import samples
from plain_mesh import INSTANT, CaseTest, star, write_table
from waiting import DAY_S, sleep_until, written


class InvoicesTest(CaseTest):
    def close_the_day(self) -> Controller:
        """The ledger is then whole, but for the stops."""
        mesh = self.mesh()
        controller = Controller(mesh)
        mesh.start()["a"].channel("b").deliver("close", os.urandom(10_000_000))
        controller.stop_banks("a", "b")
        return controller

    def test_an_invoice_in_a_currency_with_a_local_name_is_refused(self) -> None:
        controller, invoice = self.close_the_day(), self.folder() / "invoice.csv"

        def is_read(currency: str) -> bool:
            invoice.write_text(f"Amounts in {currency}\nfrom,to,bytes,Amount\na,r1,1000000,0.0001\n")
            options = ("--invoice", invoice, "--column", "dollars=Amount", "--accept-incomplete")
            return controller.bill(*options).returncode == 0

        self.assertTrue(is_read("USD"))
        self.assertEqual(list(filter(is_read, ("kr", "Rs.", "Kč", "Ft", "円", "$CAD"))), [], "read as dollars")

    def test_an_invoice_in_dollars_may_name_any_place(self) -> None:
        controller = self.close_the_day()

        def is_refused(description: str) -> bool:
            return controller.check_invoice([("a", "r1", 0.001, 0.00001, description)], "--accept-incomplete",
                                            header="from,to,gb,dollars,description").returncode != 0

        self.assertFalse(is_refused("Ashburn VA"))
        self.assertEqual(list(filter(is_refused, ("Sterling VA", "LON-MAD", "Euro backbone"))), [],
                         "refused as another currency")

    def test_an_invoice_with_the_links_of_several_carriers_does_not_pass_in_silence(self) -> None:
        """The command does not say whose invoice it is."""
        controller = self.close_the_day()
        stops = controller.declare_stops()
        ledger = rows_of(controller.bill("--by", "carrier,link", "--stops", stops))
        self.assertGreater(len({row["carrier"] for row in ledger}), 1)
        checked = controller.check_invoice([(row["from"], row["to"], row["ip_bytes"]) for row in ledger],
                                           "--stops", stops)
        self.assertTrue(checked.returncode != 0 or disputed(checked) or "carrier" in checked.stderr,
                        "every row passes, with no warning")

    def test_the_last_invoice_for_a_relay_that_has_been_removed_passes(self) -> None:
        """No plan used it, so its links carried only keepalives."""
        network = star()
        network.nodes.append(("spare", "relay", "ash", "elsewhere", 100_000))
        network.connect("spare", "r1", price=1)
        mesh = self.mesh(network)
        controller = Controller(mesh)
        mesh.start()["a"].channel("b").deliver("payment")
        invoice = [("spare", "r1", 10_000)]
        self.assertEqual(disputed(controller.check_invoice(invoice)), [])
        network.nodes.pop()
        network.links = [link for link in network.links if "spare" not in link]
        mesh["spare"].stop()
        mesh.publish()
        self.assertEqual(disputed(controller.check_invoice(invoice)), [], "after the removal it is disputed")

    @known_bug("a true invoice is disputed")
    def test_a_true_invoice_passes_for_the_links_that_carry_only_acknowledgements(self) -> None:
        """Instant payments go one way, 50 a second. The allowance is twice the default, for the time that they take."""
        payments = 1500
        subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
        mesh = self.mesh(terms=INSTANT)
        controller, pay = Controller(mesh), mesh.start()["a"].channel("b", "pay")
        began = time.time()
        for number in range(payments):
            pay.deliver(f"payment-{number}", os.urandom(1500))
            sleep_until(began + number / 50)
        invoice = [(name, labels.split('"')[1], int(count)) for name in ("a", "b", "r1", "r2", "r3")
                   for labels, count in samples(mesh[name].api, "link_sent_ip_bytes_total").items()]
        controller.stop_banks("a", "b")
        checked = controller.check_invoice(invoice, "--stops", controller.declare_stops(),
                                           "--allowance-mb", 8 * payments / 50 / DAY_S)
        self.assertEqual(disputed(checked), [], "a true invoice is disputed")

    def test_stops_and_history_take_any_time_of_rfc_3339_in_utc(self) -> None:
        """The first form is that of the product's own logs."""
        mesh = self.mesh().start()

        def refusals(form: str) -> list[str]:
            start, end = (written(time.time() - ago, form) for ago in (7200, 3600))
            stops = write_table(mesh.folder / "stops.csv", "bank,from,until", [("a", start, end)])
            runs = (Controller(mesh).bill("--accept-incomplete", "--stops", stops),
                    mesh.operate("history", "--from", start))
            return [done.stderr for done in runs if done.returncode != 0]

        self.assertEqual(refusals("%FT%TZ"), [])
        self.assertEqual(refusals("%FT%T.123Z") + refusals("%FT%T+00:00"), [], "these forms are refused")

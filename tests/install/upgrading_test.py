"""Follows docs/operators/upgrading.md: from the disks of 0.2.0 to the package, and from there to a later release.

mesh-0.2.0.tar.gz holds each machine's files as the package of 0.2.0 left them, with throwaway keys. It is never made
again: every later release must open these very stores, maps, keys, receipts, ledger pages, cursors and hot folders.
"""

import csv
import json
import shutil
from pathlib import Path

from pages import DESK_VARIABLES, EVERY_MACHINE, RELAYS, Load, PageTest, main, steps_of

OLD_MESH = Path(__file__).with_name("mesh-0.2.0.tar.gz")

#: From bank-a, in order. Each holds its own name. All but the first had not reached bank-b's hot folder.
FROM_A = ["collected", "uncollected", "pending", "in-sending", "in-outbox"]


class UpgradingTest(PageTest):
    def test_a_mesh_keeps_everything_through_both_kinds_of_upgrade(self) -> None:
        self.lay_out_the_old_mesh()
        self.upgrade_from_0_2_0()

        self.hand_over_a_later_release()
        with self.under(Load("folder", "bank-a"), Load("folder", "bank-b")):
            *first, (place, asking), (_, upgrading), banks, desk = steps_of("upgrading", "From 0.6.0 or 0.7.0")
            with self.under(Load("curl", "bank-a"), Load("curl", "bank-b")):
                self.take(first)
                for relay in RELAYS:
                    self.take([(place, f"relay={relay}\n{asking}"), (f"On `{relay}`", upgrading)])
            self.take([banks])
            with self.under(Load("curl", "bank-a"), Load("curl", "bank-b")):
                self.take([desk])
                self.await_whole_mesh()
        self.assertEqual(self.ask_coordinator("/v1/nodes")["map_version"], 3)
        self.assertNotIn("unit_failed", self.logs())

    def lay_out_the_old_mesh(self) -> None:
        shutil.copy(OLD_MESH, self.handover)
        unpack = f"tar -xzf /mnt/handover/{OLD_MESH.name} --strip-components 1 -C /"
        self.follow("deploying", "1. ")
        for name in EVERY_MACHINE:
            self.on(name, f"{unpack} {name}")
        self.on("desk", f"{unpack}mnt/handover handover")
        # The archive has no certificate, which would expire.
        self.on("coordinator", """cd /etc/relaymesh
            openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -subj /CN=coordinator.example \\
              -addext subjectAltName=DNS:coordinator.example -keyout keys/coordinator-tls.key -out coordinator.crt
            chown relaymesh keys/coordinator-tls.key
            cp coordinator.crt /mnt/handover/""")
        self.take([("On each bank and relay", "cp /mnt/handover/coordinator.crt /etc/relaymesh/")])

    def upgrade_from_0_2_0(self) -> None:
        reinstall = "dpkg --install /mnt/handover/relaymesh_*.deb 2>&1"
        self.assertIn("--collect done or", self.on("bank-a", reinstall))
        self.follow("upgrading", "From 0.2.0")
        self.await_whole_mesh()
        self.check_the_batches()
        self.check_the_old_receipts()
        self.check_the_old_ledger()

    def check_the_batches(self) -> None:
        inbox = "/srv/relaymesh/inbox/bank-a"
        self.on("bank-b", f"until [ -e {inbox}/*-{FROM_A[-1]} ]; do sleep 0.2; done")
        # The bank had read and removed the first three, which the cursor must remember.
        expected = "".join(f"{seq:012}-{name}:{name}\n" for seq, name in enumerate(FROM_A, 4))
        self.assertEqual(self.on("bank-b", f"cd {inbox}; grep '' *"), expected)
        self.assertEqual(self.on("bank-a", "cd /srv/relaymesh/inbox/bank-b; grep -H '' *"), "000000000001-back:back\n")
        self.on("bank-a", f"until [ -e /srv/relaymesh/sent/bank-b/{FROM_A[-1]} ]; do sleep 0.2; done")
        for seq, name in enumerate(FROM_A, 4):
            again = self.on("bank-a", f"echo {name} > {name}; relaymesh send bank-b {name} --json")
            self.assertEqual(json.loads(again)["seq"], seq)

    def check_the_old_receipts(self) -> None:
        verify = "relaymesh receipt verify --map /mnt/handover/mesh.map --operator-key /etc/relaymesh/operator.pub"
        self.on("bank-a", f"""{verify} receipt.json --batch first.txt
            cd /srv/relaymesh
            {verify} receipts/bank-b/*-second.txt.json --batch sent/bank-b/second.txt""")

    def check_the_old_ledger(self) -> None:
        """What 0.2.0 billed is billed still, though the new release may since have added to that day.

        Its pages name no times, so they cannot prove that the day is covered."""
        def bytes_by_link(bill: str) -> dict[tuple[str, str], int]:
            return {(row["from"], row["to"]): int(row["bytes"]) for row in csv.DictReader(bill.splitlines())}

        before = bytes_by_link(self.on("desk", "cat bill.csv"))
        after = bytes_by_link(self.on("desk", DESK_VARIABLES + """relaymesh bill --by link --accept-incomplete \\
            --operator-key /mnt/handover/operator.pub --from $(cat day) --to $(cat day)"""))
        self.assertGreater(sum(before.values()), 1_000_000)
        for link, size in before.items():
            self.assertGreaterEqual(after[link], size)
            self.assertLess(after[link], size + 300_000)


if __name__ == "__main__":
    main()

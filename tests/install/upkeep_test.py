"""Follows the pages on renewing, backing up and replacing a machine, on the mesh of docs/operators/deploying.md."""

import json
from datetime import datetime, timezone

from pages import BANKS, DESK_VARIABLES, RELAYS, Load, PageTest, main, steps_of

FROM_A = (Load("curl", "bank-a"), Load("folder", "bank-a"))
BILLING_VARIABLES = DESK_VARIABLES + "export RELAYMESH_OPERATOR_KEY_FILE=$(echo /mnt/*/operator.pub)\n"
UNTIL_THE_NEXT_SECOND = """date +%s > /mnt/handover/stopped-in
until [ "$(date +%s)" -gt "$(cat /mnt/handover/stopped-in)" ]; do sleep 0.1; done
"""


class UpkeepTest(PageTest):
    def test_the_pages_refuse_no_batch_and_lose_none(self) -> None:
        self.deploy()
        with self.under(*FROM_A, Load("curl", "bank-b")):
            self.renew_tokens()
            self.renew_certificates()
            self.check_started_once([*BANKS, *RELAYS, "coordinator"])
            self.assertNotIn("credentials_not_reloaded", self.logs())

        with self.under(*FROM_A, Load("folder", "bank-b")):
            self.follow("backing-up", "Keys and settings", "Data")
            # Every connection to the coordinator is new, so this rests on the new token and authority.
            self.await_whole_mesh()
            self.on("bank-b", "echo late > late.txt; relaymesh send bank-a late.txt --json > /mnt/handover/late.json")
            self.on("bank-b", "cd /var/lib/relaymesh; mkdir -p gateway.damaged/ledger/of-an-earlier-restore")
            stopped_in = self.restore_across_seconds()
            self.assertNotIn("of-an-earlier-restore", self.on("bank-b", "ls /var/lib/relaymesh/gateway/ledger"))
            self.await_whole_mesh()
        restored_by = datetime.now(timezone.utc)

        with self.under(*FROM_A):
            for machine in ("A relay", "The coordinator", "A lone gateway"):
                if machine == "A lone gateway":
                    self.await_pages_since_the_restore(stopped_in, restored_by)
                self.follow("replacing", machine)
                self.await_whole_mesh()
            settle = "relaymesh files settle /srv/relaymesh bank-a"
            self.eventually(lambda: self.on("bank-b", f"{settle} || true"), "the unread files were in doubt")
            self.on("bank-b", f"{settle} again --all")
        self.check_the_new_gateway_has_its_past()
        self.assertNotIn("unit_failed", self.logs())

    def status_with(self, token: str, request: str) -> str:
        return self.on("bank-a", f"curl -so answer -w '%{{http_code}}' -H 'Authorization: Bearer {token}' {request}")

    def renew_tokens(self) -> None:
        def token_in(file: str) -> str:
            return self.on("bank-a", f"cat {file}").strip()

        own, nodes = (token_in(f"/etc/relaymesh/{name}.token") for name in ("gateway", "node"))
        self.follow("renewing", "A program's token", "The gateway's own token", "The nodes' token")
        put = "-X PUT -d 1 http://127.0.0.1:7480/v1/outbox/bank-b/by-payments"
        self.assertEqual(self.status_with(token_in("payments.token"), put), "200")
        self.assertEqual(self.status_with(token_in("payments.token"), "http://127.0.0.1:7480/v1/inbox/bank-b"), "403")
        for old in (own, token_in("payments.old")):
            self.assertEqual(self.status_with(old, put), "401")

        def refusal(token: str) -> str:
            return self.on("bank-a", f"""curl -s --cacert /etc/relaymesh/coordinator.crt -H 'Relaymesh-Keys: none' \\
                -H 'Authorization: Bearer {token}' https://coordinator.example:7700/v1/map""")

        self.eventually(lambda: "node_token" in refusal(nodes), "the nodes' old token was refused")
        self.assertIn("none of this node's keys", refusal(token_in("/etc/relaymesh/node.token")))

    def renew_certificates(self) -> None:
        for sections in (["A private authority", "The certificate", "Dropping the old authority"], ["The certificate"]):
            self.follow("renewing", *sections)
            self.await_certificate("coordinator.example:7700", self.handover / "coordinator.issued")

    def restore_across_seconds(self) -> datetime:
        """Pages count whole seconds, so a restore that fitted into one would leave no gap. Gives the stop's second."""
        (place, script), *later = steps_of("backing-up", "Restoring")
        stop = "systemctl stop relaymesh-gateway\n"
        self.assertEqual(script.count(stop), 1)
        self.take([(place, script.replace(stop, stop + UNTIL_THE_NEXT_SECOND)), *later])
        return datetime.fromtimestamp(int((self.handover / "stopped-in").read_text()), timezone.utc)

    def await_pages_since_the_restore(self, stopped_in: datetime, restored_by: datetime) -> None:
        """The restored coordinator must have them before the disk goes, or the two gaps would be one."""
        def has_only_the_restores_gap() -> bool:
            rows = self.on("desk", BILLING_VARIABLES + "relaymesh bill --unknown --accept-incomplete").splitlines()
            print(*rows, sep="\n")
            gaps = [[datetime.fromisoformat(end) for end in row.split(",")[2:4]]
                    for row in rows if row.startswith("bank-b,") and "no_page" in row]
            return len(gaps) == 1 and gaps[0][0] <= stopped_in < gaps[0][1] <= restored_by

        self.eventually(has_only_the_restores_gap, "only bank-b's restore had no page")

    def check_the_new_gateway_has_its_past(self) -> None:
        self.assertEqual(self.on("bank-b", "cat /srv/relaymesh/inbox/bank-a/000000000001-first.txt"), "by curl\n")
        again = self.on("bank-b", "echo late > late.txt; relaymesh send bank-a late.txt --json")
        before = (self.handover / "late.json").read_text()
        self.assertEqual(json.loads(again)["seq"], json.loads(before)["seq"])
        with self.under(Load("curl", "bank-b")):
            # The time between its two disks is unknown. So is its restore. The operator can say that it was stopped.
            bill = self.on("desk", BILLING_VARIABLES + """
                relaymesh bill --unknown --accept-incomplete | grep -e ^bank, -e '^bank-b,.*no_page' > stops.csv
                test $(wc -l < stops.csv) -eq 3
                if relaymesh bill --by bank; then false; fi
                relaymesh bill --by bank --stops stops.csv""")
        for bank in BANKS:
            self.assertIn(bank, bill)


if __name__ == "__main__":
    main()

"""Follows docs/operators/deploying.md with the package, on ten machines made of namespaces."""

import json
import re

from pages import BANKS, RELAYS, Load, PageTest, main


class DeployingTest(PageTest):
    def test_the_page_gives_a_working_mesh(self) -> None:
        self.assertEqual(self.deploy(), "by curl\nby hot folder\n")
        self.assertIn("relay-1", self.on("bank-a", "relaymesh status bank-b"))
        with self.under(Load("curl", "bank-a"), Load("folder", "bank-a")):
            self.assertIn("first.txt", self.follow("deploying", "7. Change the map"))
            self.on("bank-a", "until relaymesh status --json | grep '\"map_version\":3'; do sleep 0.2; done; sleep 1")
        self.check_the_changes_hold()
        self.check_secrets_stayed_home()

    def check_the_changes_hold(self) -> None:
        session = json.loads(self.on("bank-a", "relaymesh status --json"))["sessions"][0]
        self.assertEqual(session["state"], "protected")
        self.assertNotIn("relay-1", [link["to"] for link in session["plan"]["links"]])
        keys = self.on("bank-b", "runuser -u relaymesh -- relaymesh key show /etc/relaymesh/keys/node.key")
        self.assertEqual(keys, (self.handover / "bank-b.new.pub").read_text())
        self.check_started_once(BANKS + RELAYS)

    def check_secrets_stayed_home(self) -> None:
        logs = self.logs()
        public = logs + "".join(path.read_text(errors="replace") for path in self.handover.iterdir() if path.is_file())
        for name in BANKS + RELAYS:
            self.assertEqual(self.on(name, "stat -c '%U %a' /etc/relaymesh/keys/node.key"), "relaymesh 600\n")
            for key in re.findall(r"[0-9a-f]{64}", self.on(name, "grep -v '^#' /etc/relaymesh/keys/node.key")):
                self.assertNotIn(key, public)
            for token in self.on(name, "cat /etc/relaymesh/*.token").split():
                self.assertNotIn(token, logs)
        self.assertNotIn("by curl", logs)


if __name__ == "__main__":
    main()

"""Follows docs/banks/groups.md with the package and Debian's etcd, then replaces, renews and upgrades its members."""

from pages import CLIENT_VARIABLES, EVERY_MACHINE, Load, PageTest, main, steps_of


class GroupsTest(PageTest):
    names = [*EVERY_MACHINE, "gw2", "gw3"]
    aliases = {"gw1": "bank-a"}

    def test_a_lone_gateway_becomes_a_group_that_outlives_a_machine(self) -> None:
        self.deploy()
        self.on("gw1", "hostname gw1")
        with self.under(Load("folder", "bank-a"), Load("curl", "bank-b")):
            *founding, new_address = steps_of("groups", "Setting one up")
            with self.under(Load("curl", "bank-a")):
                self.take(founding)
            self.check_started_once(["gw1"])
            self.take([new_address])
            with self.under(Load("send", "bank-a")):
                self.follow("replacing", "A member of a group")
                self.renew_certificates()
                self.hand_over_a_later_release()
                self.follow("upgrading", "A group")
        self.await_whole_mesh()
        # Shards move back to the last member a few seconds after its upgrade, and are not served as they do.
        status = self.on("gw2", CLIENT_VARIABLES + "until status=$(relaymesh group status) && "
                         "grep -Eq 'gw3[^ ]+ +up +[1-9]' <<< $status; do sleep 0.2; done; echo \"$status\"")
        self.assertRegex(status, r"(?s)gw1\S+ +up.*gw2\S+ +up.*gw3\S+ +up")
        self.assertIn('"seq":1,', self.on("gw1", CLIENT_VARIABLES + "relaymesh send bank-b first.txt --json"))
        self.assertNotIn("unit_failed", self.logs())

    def renew_certificates(self) -> None:
        before = (self.safe / "gw3.crt").read_text()
        self.follow("renewing", "A group's certificates")
        self.assertNotEqual((self.safe / "gw3.crt").read_text(), before)
        for port in (7480, 2379):
            self.await_certificate(f"gw3.example:{port}", self.safe / "gw3.crt")


if __name__ == "__main__":
    main()

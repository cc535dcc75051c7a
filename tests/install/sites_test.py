"""Follows docs/banks/sites.md with the package and Debian's etcd: the set-up, and both drills under load."""

from pages import CLIENT_VARIABLES, EVERY_MACHINE, Load, PageTest, main, steps_of


class SitesTest(PageTest):
    names = [*EVERY_MACHINE, "gw2", "gw3", "gw4", "gw5"]
    aliases = {"gw1": "bank-a"}

    def test_a_bank_loses_a_site_and_then_two_and_gets_them_back(self) -> None:
        self.deploy()
        self.on("gw1", "hostname gw1")
        self.follow("sites", "Setting it up")
        with self.under(Load("folder", "bank-a"), Load("curl", "bank-b")):
            for number, drill in enumerate(("Drill: losing a site", "Drill: taking over")):
                steps = steps_of("sites", drill)
                self.take(steps[:2])
                self.on("gw1", CLIENT_VARIABLES + f"relaymesh send bank-b first.txt --id meanwhile-{number}")
                last_output = self.take(steps[2:])
        self.assertIn("No batch on this member is in doubt", last_output)
        self.await_whole_mesh()
        self.assertNotIn("unit_failed", self.logs())


if __name__ == "__main__":
    main()

"""What the dashboard says of a group that is not well, in a real browser."""

from browser import chromium
from fixture import PROGRAM, eventually, relaymesh
from group_site import GroupSite
from operator_tools import free_port


class GroupTruthTest(GroupSite):
    def test_a_dead_member_differs_from_one_that_cannot_report_and_leaves_no_spare(self) -> None:
        coordinator = self.lab.gateway("coordinator")
        self.lab.fault("kill", "a")
        settings = {number: self.settings_of(number) for number in (1, 2, 3)}
        relaymesh("group", "create", settings[1], *self.first_members)
        settings[1].write_text(settings[1].read_text().replace(coordinator.url, f"http://127.0.0.1:{free_port()}"))
        running = {number: self.spawn(PROGRAM, "gateway", path) for number, path in settings.items()}
        self.await_members(1, 2, 3)
        browser = self.enterContext(chromium())
        browser.open(coordinator.url)
        eventually(lambda: browser.text("#problems") == "a: member 1 runs, but does not report", "that was all")

        running[1].kill()
        browser.await_text("#problems", "member 1 is down")
        browser.await_text("#problems", "no spare")
        browser.await_text("#close", "Yes, on course")
        browser.run("location.hash = 'a'")
        browser.await_text("#session-facts", "up no spare")
        self.assertEqual(browser.errors(), [])

        running[2].kill()
        browser.await_text("#close", "blocked")
        browser.await_text("#session-facts", "not serving")
        self.assertNotIn("up no spare", browser.text("#session-facts"))

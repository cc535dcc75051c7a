"""One member lacks what the others have, and the bank must still answer as a whole."""

import itertools
import re
import shutil
from contextlib import suppress
from pathlib import Path

from fixture import PROGRAM, eventually, relaymesh
from group_site import GroupSite
from operator_tools import Operator, free_port, metric


class LaggingMemberTest(GroupSite):
    def setUp(self) -> None:
        super().setUp()
        self.operator = Operator(self.lab, self.folder())
        self.first_map = Path(shutil.copy(self.operator.map, self.home / "first.map"))
        self.lab.fault("kill", "a")
        relaymesh("group", "create", self.settings_of(1), *self.first_members)

    def publish(self) -> None:
        self.operator.sign()
        relaymesh("map", "publish", self.operator.map, "--coordinator", self.operator.url)

    def start_on_its_own_map(self, number: int, map_file: Path) -> None:
        settings = self.settings_of(number)
        text = re.sub(r"(?ms)^\[coordinator\].*?(?=^\[)|^map_file[^\n]*", "", settings.read_text())
        settings.write_text(f"map_file = '{map_file}'\n{text}")
        self.spawn(PROGRAM, "gateway", settings)

    def test_one_that_has_no_coordinator_denies_no_new_peer_and_gets_the_map_from_the_others(self) -> None:
        key = relaymesh("key", "new", self.home / "d.key").stdout.strip()
        self.operator.enrolments["d"] = {"id": "d", "address": f"127.0.0.1:{free_port()}", "public_keys": key}
        self.operator.network.nodes.append(("d", "site", "", "d", 1000))
        for relay in ("r1", "r2", "r3"):
            self.operator.network.connect("d", relay)
        self.operator.network.sessions.append(("d", "a", 1, 1))
        self.publish()
        for number in (1, 3):
            self.spawn(PROGRAM, "gateway", self.settings_of(number))

        def others_have_the_map() -> bool:
            with suppress(OSError):
                return all(metric(self.apis[number], "map_version") == 2 for number in (1, 3))
            return False

        def knows_the_peer() -> bool:
            with suppress(OSError):
                answer = self.apis[2].request("GET", "/v1/sessions?peer=d")
                self.assertIn(answer.status, (200, 503), answer.body)
                return answer.status == 200
            return False

        eventually(others_have_the_map, "the others had the new map")
        self.start_on_its_own_map(2, self.first_map)
        eventually(knows_the_peer, "the member knew the new peer")
        self.assertEqual(metric(self.apis[2], "map_version"), 2)

    def start_with_members_astray(self, *numbers: int) -> None:
        # Under the same version, so that it is not replaced. Nothing answers on these ports.
        true_addresses = {relay: self.operator.enrolments[relay]["address"] for relay in ("r1", "r2")}
        for relay in true_addresses:
            self.operator.enrolments[relay]["address"] = f"127.0.0.1:{free_port()}"
        self.operator.sign()
        astray = Path(shutil.copy(self.operator.map, self.home / "astray.map"))
        shutil.copy(self.first_map, self.operator.map)
        for relay, address in true_addresses.items():
            self.operator.enrolments[relay]["address"] = address
        self.publish()
        for number in (1, 2, 3):
            if number in numbers:
                self.start_on_its_own_map(number, astray)
            else:
                self.spawn(PROGRAM, "gateway", self.settings_of(number))
        self.await_members(1, 2, 3)

    def is_the_only_owner(self, number: int) -> bool:
        shards = self.apis[number].request("GET", "/v1/group").json()["shards"]
        impaired = (self.home / "log").read_text().count("reaches fewer relays")
        return impaired >= 2 and {shard["owner"] for shard in shards} == {number}

    def test_those_that_reach_too_few_relays_own_nothing_and_no_batch_is_refused(self) -> None:
        self.start_with_members_astray(2, 3)
        names = itertools.count()

        def have_handed_on() -> bool:
            for peer in "bc":
                self.apis[2].send(peer, f"batch-{next(names)}", b"1")
            return self.is_the_only_owner(1)

        eventually(have_handed_on, "only the member that reaches every relay owned shards")

    def test_members_accept_no_batch_for_a_session_that_the_map_cannot_protect(self) -> None:
        self.operator.network.sessions = [(*session[:3], 3) for session in self.operator.network.sessions]
        self.operator.sign_options = ["--accept-infeasible"]
        self.start_with_members_astray(1, 2)
        names = itertools.count()

        def have_handed_on() -> bool:
            answer = self.apis[3].put("c", f"batch-{next(names)}", b"1", wait=0)
            self.assertIn(answer.status, (422, 503), answer.body)
            return answer.status == 422 and self.is_the_only_owner(3)

        eventually(have_handed_on, "only the member that reaches every relay owned shards")

"""A collector of this release goes on while its inbox passes between members of this release and of the last."""

import unittest

from banks import Bank, TwoBanks, contents_of
from fixture import eventually, parallel_paths
from releases import MixedLab, released_program

RELEASED = released_program()


class MixedGroupTest(TwoBanks):
    def setUp(self) -> None:
        self.files = self.folder()
        self.lab = self.mixed = MixedLab(self.folder() / "run")
        self.mixed.up(RELEASED, parallel_paths(3).write(self.files / "network"), "--members", 3)
        self.addCleanup(self._stop, self.lab)
        self.a, self.members = Bank(self.lab, "a.1", "b"), [Bank(self.lab, f"b.{number}", "a") for number in (1, 2, 3)]
        self.sent = 0

    def owner(self) -> Bank:
        def shard() -> dict[str, int]:
            shards = self.members[0].curl("GET", "/v1/group").json.get("shards", [])
            return dict(next((each for each in shards if "a" in each["peers"]), {}))

        eventually(lambda: shard().get("copies") == 3, "every member had a copy")
        return self.members[shard()["owner"] - 1]

    def carry_one(self, by: Bank) -> None:
        self.sent += 1
        eventually(lambda: self.a.put(f"pay-{self.sent}", b"1").status == 200, "it had a receipt")
        eventually(lambda: by.curl("GET", "/v1/inbox/a/collected").json.get("through") == self.sent, "it was collected")

    def test_an_earlier_member_takes_over_a_store_with_a_lease(self) -> None:
        upgraded = self.owner()
        upgraded.kill()
        self.mixed.install(upgraded.name)
        upgraded.start()
        earlier = [member for member in self.members if member is not upgraded]
        upgraded.environment["RELAYMESH_GATEWAY"] = ",".join(member.api for member in (*earlier, upgraded))
        eventually(lambda: self.owner() is upgraded, "the upgraded member had its shard again")
        with open(self.files / "printed", "w") as printed:
            self.spawn(upgraded, "receive", "a", self.files / "incoming", "--follow", stdout=printed.fileno())
        self.carry_one(upgraded)
        self.assertEqual(upgraded.lease("GET").json["lease"], 1)
        upgraded.kill()
        self.carry_one(earlier[0])
        upgraded.start()
        eventually(lambda: self.owner() is upgraded, "the upgraded member had its shard again")
        self.carry_one(upgraded)
        self.assertEqual(len(contents_of(self.files / "incoming")), self.sent)
        self.assertEqual(len((self.files / "printed").read_text().splitlines()), self.sent)


if __name__ == "__main__":
    unittest.main()

"""Banks of three members each, on real processes and a real etcd."""

from fixture import MeshTest, eventually, parallel_paths, relaymesh


class MembersTest(MeshTest):
    def test_any_member_answers_for_its_bank(self) -> None:
        lab = self.start(parallel_paths(3), "--members", 3)
        self.assertNotIn("a", lab.nodes())
        for number in (1, 2, 3):
            receipt = lab.gateway(f"a.{number}").send("b", f"batch-{number}", b"x" * number)
            self.assertEqual(lab.gateway(f"b.{4 - number}").read("a", receipt["seq"]), b"x" * number)
        self.assertEqual(lab.fault("pause", "b"), ["b.1", "b.2", "b.3"])
        self.assertIn("unknown target", relaymesh("lab", "fault", "--dir", lab.dir, "kill", "a.4", check=False).stderr)

    def test_any_member_says_that_the_routes_are_in_doubt_and_then_refuses(self) -> None:
        lab = self.start(parallel_paths(3), "--members", 3)
        members = [lab.gateway(f"a.{number}") for number in (1, 2, 3)]
        members[0].send("b", "before", b"x")
        for relay in ("r1", "r2"):
            lab.fault("pause", relay)
        eventually(lambda: members[0].session("b")["refusing"] == "checking_routes", "the routes were in doubt")
        for member in members:
            answer = member.put("b", "during", b"x", wait=0.1)
            self.assertEqual((answer.status, answer.json()["error"], answer.json()["cut"]),
                             (503, "checking_routes", ["r1", "r2"]))
            self.assertEqual(answer.headers["Retry-After"], "1")
        for member in members:
            self.assertEqual(member.put("b", "during", b"x").status, 422)
        lab.fault("resume", "r1")
        eventually(lambda: members[0].session("b")["refusing"] is None, "the session accepted batches")
        self.assertEqual(members[1].send("b", "after", b"x")["seq"], 2)

    def test_a_member_that_is_ready_again_after_a_cut_refuses_no_request(self) -> None:
        lab = self.start(parallel_paths(3), "--members", 3)
        member = lab.gateway("a.1")
        lab.fault("cut", "a.1")
        eventually(lambda: member.request("GET", "/readyz").status == 503, "it was not ready")
        self.assertEqual(member.request("GET", "/v1/sessions?peer=b").json()["error"], "no_owner")
        lab.fault("heal", "a.1")
        eventually(lambda: member.request("GET", "/readyz").status == 200, "it was ready", pause_s=0.001)
        answer = member.request("GET", "/v1/sessions?peer=b")
        self.assertEqual(answer.status, 200, answer.body)

    def test_no_fault_of_one_member_loses_a_batch(self) -> None:
        workload = parallel_paths(3)
        spells = [("kill", "start"), ("wipe", "start"), ("pause", "resume"), ("cut", "heal")]
        for number, (action, ending) in enumerate(spells):
            for bank in "ab":
                member, at_ms = f"{bank}.{number % 3 + 1}", 1000 + number * 7000
                workload.faults += [(at_ms, action, member, ""), (at_ms + 2500, ending, member, "")]
        workload.trace = [(at_ms, *pair, 50_000) for at_ms in range(0, 27_000, 100) for pair in ("ab", "ba")]
        report = self.replay(workload, "--members", 3)
        self.assertEqual(report["batches"]["acknowledged"], len(workload.trace))
        self.assertEqual(set(report["resume_ms"]), {action for action, _ in spells})
        self.assertGreater(report["batches"]["retried"], 0)

    def test_no_fault_of_a_whole_site_loses_a_batch(self) -> None:
        lab = self.start(parallel_paths(3), "--witness", "--members", 4, "--sites", 2, "--site-latency-ms", 10)
        witness = lab.gateway("a.5")
        spells = [("kill", "start"), ("wipe", "start"), ("pause", "resume"), ("cut", "heal")]
        for number, (action, ending) in enumerate(spells):
            site = number % 2 + 1
            eventually(lambda: not witness.request("GET", "/v1/group").json()["site_problem"], "a site could be lost")
            self.assertIn(witness.put("b", f"before-{action}", b"x", wait=0).status, (200, 202))
            self.assertEqual(lab.fault(action, f"site:a:{site}"), [f"a.{site}", f"a.{site + 2}"])
            self.assertEqual(lab.gateway(f"a.{3 - site}").send("b", f"after-{action}", b"y")["seq"], 2 * number + 2)
            eventually(lambda: witness.request("GET", "/v1/group").json()["site_problem"] == f"site {site} is lost",
                       "the site was named")
            lab.fault(ending, f"site:a:{site}")
        self.assertIn("no member", relaymesh("lab", "fault", "--dir", lab.dir, "kill", "site:a:4", check=False).stderr)

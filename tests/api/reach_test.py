"""A token that is limited to some channels learns nothing of the others, whichever member it asks."""

import unittest
from contextlib import suppress
from pathlib import Path

from fixture import Answer, Api, MeshTest, eventually, parallel_paths

LIMITED = "limited-0123456789abcdef"


class ReachTest(MeshTest):
    def check_traces(self, *options: object) -> None:
        lab, tokens = self.start(parallel_paths(2).set_channels("cards payroll"), *options), self.folder() / "tokens"
        tokens.write_text(f"cards status,send {LIMITED} channels=cards,-,gone\n")
        names = [name for name in lab.nodes() if name.partition(".")[0] == "a"]
        lab.fault("kill", "a")
        for name in names:
            settings = Path(lab.nodes()[name]["settings"])
            settings.write_text(settings.read_text().replace("[api]\n", f'[api]\ntokens_file = "{tokens}"\n'))
        lab.fault("start", "a")

        def ask(api: Api, method: str, target: str) -> bytes:
            answers: list[Answer] = []

            def is_final() -> bool:
                with suppress(OSError):
                    answers.append(api.request(method, target, b"pay" if method == "PUT" else None))
                return bool(answers) and answers[-1].status in (200, 404)

            eventually(is_final, f"{target} had its answer")
            return answers[-1].body

        ask(lab.gateway(names[0]), "PUT", "/v1/outbox/b/bonus?channel=payroll")
        for name in names:
            whole = lab.gateway(name)
            for query in ("", "?channel=cards", "?channel=gone"):
                target = f"/v1/trace/b/bonus{query}"
                self.assertIn(b"payroll", ask(whole, "GET", target))
                self.assertRegex(ask(Api(whole.url, LIMITED), "GET", target), b'^{"error":"unknown_(?!.*payroll)')

    def test_a_trace_keeps_to_the_tokens_channel(self) -> None:
        self.check_traces("--workers", 2)

    def test_a_trace_keeps_to_the_tokens_channel_in_a_group(self) -> None:
        self.check_traces("--members", 3)


if __name__ == "__main__":
    unittest.main()

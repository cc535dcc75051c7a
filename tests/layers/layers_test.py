"""Checks the code against the layers that docs/contributors/architecture.md lists."""

import re
import unittest
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
PAGE = (ROOT / "docs/contributors/architecture.md").read_text()
ROWS = re.findall(r"^\| `(?:src|tools)/([\w/]+)/` \|([^|]*)\|", PAGE, re.M)
USES: dict[str, list[str]] = {layer: re.findall(r"`([\w/]+)`", uses) for layer, uses in ROWS}
SOURCES = {str(path.relative_to(ROOT / top)): path for top in ("src", "tools")
           for path in (ROOT / top).glob("*/**/*") if path.suffix in (".h", ".cc")}


def layer_of(name: str) -> str:
    return max((layer for layer in USES if name.startswith(layer + "/")), key=len, default="")


@cache
def permitted(layer: str) -> set[str]:
    return {layer}.union(*(permitted(used) for used in USES[layer]))


def includes(name: str) -> list[str]:
    return re.findall(r'^#include ["<](.+)[">]', SOURCES[name].read_text(), re.M)


class Layers(unittest.TestCase):
    def test_the_page_lists_every_folder(self) -> None:
        self.assertCountEqual(USES, {layer_of(name) for name in SOURCES})

    def test_each_names_only_those_above_it(self) -> None:
        for place, layer in enumerate(USES):
            self.assertLessEqual(set(USES[layer]), set(list(USES)[:place]), layer)

    def test_each_uses_only_what_it_may(self) -> None:
        for name in SOURCES:
            for included in SOURCES.keys() & includes(name):
                self.assertIn(layer_of(included), permitted(layer_of(name)), f"{name} includes {included}")

    def test_the_cores_have_no_sockets_threads_or_files(self) -> None:
        for name in SOURCES:
            if layer_of(name) in ("protocol", "custody", "group"):
                for included in includes(name):
                    self.assertNotRegex(included, r"^(boost/asio|sys/socket|unistd|thread$|fstream|base/files)", name)


if __name__ == "__main__":
    unittest.main()

"""Checks the code against the layers that docs/architecture.md lists."""

import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
LAYERS = re.findall(r"^\| `(\w+)/` \|", (ROOT / "docs/architecture.md").read_text(), re.MULTILINE)


def includes(layer: str) -> list[tuple[Path, str]]:
    sources = [path for path in (ROOT / "src" / layer).rglob("*") if path.suffix in (".h", ".cc")]
    return [(path, name) for path in sources for name in re.findall(r'^#include ["<](.+)[">]', path.read_text(), re.M)]


class Layers(unittest.TestCase):
    def test_the_page_lists_every_folder(self) -> None:
        self.assertCountEqual(LAYERS, [path.name for path in (ROOT / "src").iterdir() if path.is_dir()])

    def test_each_uses_only_those_above_it(self) -> None:
        for place, layer in enumerate(LAYERS):
            for path, name in includes(layer):
                self.assertNotIn(name.split("/")[0], LAYERS[place + 1:], path)

    def test_the_cores_have_no_sockets_threads_or_files(self) -> None:
        for path, name in includes("protocol") + includes("custody") + includes("group"):
            self.assertNotRegex(name, r"^(boost/asio|sys/socket|unistd|thread$|fstream|base/files)", path)


if __name__ == "__main__":
    unittest.main()

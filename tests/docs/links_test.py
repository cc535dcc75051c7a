"""Every link between the pages leads somewhere, and the README leads to every page."""

import os
import re
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
MANUAL = sorted(ROOT.glob("docs/**/*.md"))


def prose_of(page: Path) -> str:
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


def links_in(page: Path) -> list[tuple[Path, str]]:
    """The file and the anchor of each link within the repository."""
    targets = re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", re.sub("`[^`\n]*`", "", prose_of(page)))
    return [((page.parent / file).resolve() if file else page, anchor) for file, anchor in targets]


def anchors_of(page: Path) -> list[str]:
    """As GitHub makes them."""
    headings = re.findall(r"(?m)^#+ (.*)", prose_of(page))
    return [re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings]


class LinksTest(unittest.TestCase):
    def test_every_link_resolves(self) -> None:
        """In the repository, or else in the installed manual that $RELAYMESH_MANUAL names."""
        root = Path(os.environ.get("RELAYMESH_MANUAL", ROOT))
        folders = ("", "docs/**/", "journal/", "banks/", "operators/", "contributors/")
        pages = [page for folder in folders for page in root.glob(f"{folder}*.md")]
        self.assertGreater(len(pages), len(MANUAL))
        broken = [f"{page.relative_to(root)}: {file.name}#{anchor}"
                  for page in pages
                  for file, anchor in links_in(page)
                  if not file.exists() or (anchor and anchor not in anchors_of(file))]
        self.assertEqual(broken, [])

    def test_the_readme_leads_to_every_page(self) -> None:
        listed = {file for file, _ in links_in(ROOT / "README.md")}
        self.assertEqual([page.name for page in MANUAL if page not in listed], [])


if __name__ == "__main__":
    unittest.main()

"""Commands that change one key file at once."""

from concurrent.futures import ThreadPoolExecutor

from fixture import MeshTest, relaymesh


class KeysTest(MeshTest):
    def test_every_key_that_was_printed_is_kept_and_no_forgotten_one(self) -> None:
        folder = self.folder()
        file, link = folder / "keys" / "node.key", folder / "link.key"
        with ThreadPoolExecutor(16) as pool:
            first = list(pool.map(lambda _: relaymesh("key", "new", file).stdout.strip(), range(16)))
            self.assertCountEqual(relaymesh("key", "show", file).stdout.split(), first)

            link.symlink_to(file)
            commands = [words for key in first[1:] for words in (("new", link), ("forget", file, key))]
            later = "".join(pool.map(lambda words: relaymesh("key", *words).stdout, commands)).split()
        self.assertCountEqual(relaymesh("key", "show", file).stdout.split(), [first[0], *later])

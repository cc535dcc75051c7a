"""docs/operators/operating.md: no stop that `may-stop` allowed brings a refusal. `random_stops.py` tries more maps."""

from concurrent.futures import ThreadPoolExecutor

from fixture import MeshTest
from random_stops import FALSE_YES, play


class RandomStopsTest(MeshTest):
    def test_no_refusal_follows_a_yes_on_random_maps(self) -> None:
        """Each of these plots brings one if the routes are not probed. The last has z = 0."""
        with ThreadPoolExecutor() as threads:
            self.assertNotIn(FALSE_YES, list(threads.map(play, (1010, 1014, 1032))))

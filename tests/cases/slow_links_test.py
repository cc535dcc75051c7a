"""docs/operators/planning.md: a link's latency may be up to 60 s."""

from channel import Channel
from fixture import MeshTest, parallel_paths


class SlowLinksTest(MeshTest):
    def test_links_of_over_a_second_connect(self) -> None:
        """They take 1.1 s each way, in the map and on the wire. The lab starts only once they are up."""
        to_b = Channel(self.start(parallel_paths(3, latency_ms=1100)).gateway("a"), "b")
        to_b.deliver("payment")

#!/usr/bin/env python3
"""Write a random network of a given shape: shapes.py SHAPE FOLDER [--seed N] [--relays N] [--banks N] ...

The shapes are unlike each other on purpose, so that the allocator is not tuned to one kind of map.
"""

import argparse
import csv
import heapq
import math
import random
from dataclasses import dataclass, replace
from pathlib import Path


@dataclass(frozen=True)
class Shape:
    relays: int = 60
    banks: int = 6
    neighbours: int = 5
    chain: int = 0  # up to this many more relays in a row on each link
    one_way: float = 0
    free: float = 0
    uplinks: tuple[int, ...] = (3, 4, 5)
    z: tuple[int, ...] = (0, 1, 1, 2, 3)
    link_mbps: tuple[float, ...] = (10_000,)
    node_mbps: float = 1e6
    total_mbps: float = 500
    unit: str = "relay"


SHAPES = {
    "mesh": Shape(neighbours=8, uplinks=(4, 5, 6), z=(1,)),
    "chains": Shape(relays=24, neighbours=3, chain=6),
    "dense": Shape(relays=30, neighbours=29, uplinks=(4, 8, 12)),
    "free": Shape(free=0.6),
    "all-free": Shape(free=1, link_mbps=(30, 100)),
    "one-way": Shape(neighbours=6, one_way=0.8),
    "few-uplinks": Shape(uplinks=(1, 2, 2, 3)),
    "tight": Shape(banks=8, link_mbps=(0, 20, 50, 100, 300), z=(0, 1, 1, 2)),
    "overloaded": Shape(banks=8, link_mbps=(20, 50, 100), node_mbps=300, total_mbps=2_000, z=(0, 1, 1, 2)),
    "carriers": Shape(neighbours=8, z=(1, 1, 2), link_mbps=(50, 200, 1_000), unit="carrier"),
}


def write_network(shape: Shape, seed: int, folder: Path) -> None:
    rng = random.Random(seed)
    places = {f"r{n}": (rng.random(), rng.random()) for n in range(shape.relays)}
    relays = list(places)
    carriers = {relay: f"c{rng.randrange(7)}" for relay in relays}
    links: dict[tuple[str, str], tuple[float, float]] = {}

    def nearest(name: str, count: int) -> list[str]:
        others = (relay for relay in relays if relay != name)
        near = heapq.nsmallest(3 * count, others, key=lambda relay: math.dist(places[name], places[relay]))
        return rng.sample(near, min(count, len(near)))

    def connect(route: list[str], length: float, mbps: float, both_ways: bool) -> None:
        for a, b in zip(route, route[1:]):
            for link in [(a, b), (b, a)][: 1 + both_ways]:
                price = 0 if rng.random() < shape.free else round((0.001 + 0.03 * length) * rng.uniform(0.7, 1.5), 6)
                links[link] = (price, mbps)

    for relay in relays:
        for peer in nearest(relay, shape.neighbours):
            chain = [f"{relay}-{peer}-{n}" for n in range(rng.randint(0, shape.chain))]
            carriers |= {between: carriers[relay] for between in chain}
            length = math.dist(places[relay], places[peer]) / (len(chain) + 1)
            connect([relay, *chain, peer], length, rng.choice(shape.link_mbps), rng.random() >= shape.one_way)
    banks = [f"bank{n}" for n in range(shape.banks)]
    for bank in banks:
        places[bank] = (rng.random(), rng.random())
        for relay in nearest(bank, rng.choice(shape.uplinks)):
            connect([bank, relay], 0.1, max(shape.total_mbps, *shape.link_mbps), both_ways=True)

    weights = {(a, b): rng.lognormvariate(0, 1) for a in banks for b in banks if a != b}
    scale = shape.total_mbps / sum(weights.values())
    tables: dict[str, list[tuple[object, ...]]] = {
        "nodes": [("id", "kind", "carrier", "region", "capacity_mbps")],
        "links": [("from", "to", "price_per_gb", "capacity_mbps", "latency_ms")],
        "sessions": [("from", "to", "mbps", "z", "unit")],
    }
    tables["nodes"] += [(relay, "relay", carrier, "", shape.node_mbps) for relay, carrier in carriers.items()]
    tables["nodes"] += [(bank, "site", "", "", 4 * shape.node_mbps) for bank in banks]
    tables["links"] += [(*link, *terms, 1) for link, terms in links.items()]
    tables["sessions"] += [(*pair, round(w * scale, 4), rng.choice(shape.z), shape.unit) for pair, w in weights.items()]
    folder.mkdir(parents=True, exist_ok=True)
    for name, rows in tables.items():
        with open(folder / f"{name}.csv", "w", newline="") as file:
            csv.writer(file, lineterminator="\n").writerows(rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--relays", type=int)
    parser.add_argument("--banks", type=int)
    parser.add_argument("--z", type=int, help="for every session, with uplinks to match")
    parser.add_argument("--mbps", type=float, help="all sessions together")
    args = parser.parse_args()
    shape = SHAPES[args.shape]
    shape = replace(
        shape,
        relays=args.relays or shape.relays,
        banks=args.banks or shape.banks,
        total_mbps=args.mbps or shape.total_mbps,
    )
    if args.z is not None:
        shape = replace(shape, z=(args.z,), uplinks=(args.z + 2, args.z + 3))
    write_network(shape, args.seed, args.folder)


if __name__ == "__main__":
    main()

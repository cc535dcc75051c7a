#!/usr/bin/env python3
"""Prints candidates for `plan --suggest`: every bank to every relay in its region, both ways, on the mean terms of that
carrier's uplinks.

    bench/planner/uplink_quotes.py NETWORK > quotes.csv
"""

import csv
import sys
from collections import defaultdict
from pathlib import Path
from statistics import mean

from gateway_pauses import rows_of

TERMS = ("price_per_gb", "capacity_mbps", "latency_ms")


def main() -> None:
    nodes = {node["id"]: node for node in rows_of(Path(sys.argv[1], "nodes.csv"))}
    links = {(link["from"], link["to"]): link for link in rows_of(Path(sys.argv[1], "links.csv"))}
    uplinks = defaultdict(list)
    for (start, end), link in links.items():
        if nodes[start]["kind"] == "site":
            uplinks[nodes[end]["carrier"]].append(link)
    table = csv.writer(sys.stdout)
    table.writerow(("from", "to", *TERMS))
    for bank in (node for node in nodes.values() if node["kind"] == "site"):
        for name, relay in nodes.items():
            known = uplinks[relay["carrier"]]
            is_near = relay["kind"] == "relay" and relay["region"] == bank["region"]
            if is_near and (bank["id"], name) not in links and known:
                terms = [round(mean(float(link[term]) for link in known), 6) for term in TERMS]
                table.writerows([(bank["id"], name, *terms), (name, bank["id"], *terms)])


if __name__ == "__main__":
    main()

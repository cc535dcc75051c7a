"""What members say of their group, which the driver trusts as an operator would."""

import http.client
from typing import Any

from fixture import Api
from gateways import Process

COPIES = 3


def view_of(member: Process) -> Any:
    try:
        return Api(member.api, member.token).request("GET", "/v1/group").json()
    except (OSError, http.client.HTTPException):
        return {}


def has_caught_up(view: Any) -> bool:
    return ("members" in view and not view["waits_for"]
            and all(member["answers"] and member["has_caught_up"] for member in view["members"]))


def troubles_of(member: Process) -> str:
    """For the message of a run that was cut short."""
    view = view_of(member)
    if "members" not in view:
        return f"{member.name} gives no view"
    absent = [one["member"] for one in view["members"] if not (one["answers"] and one["has_caught_up"])]
    unserved = sum(not one["served"] for one in view["shards"])
    short = sum(one["copies"] < one.get("wanted_copies", COPIES) for one in view["shards"])
    problem = view["waits_for"] or view.get("site_problem") or ""
    return f"{member.name} misses members {absent}, with {unserved} shards unserved and {short} short. {problem}"


def is_whole(members: list[Process], is_lopsided: bool = False) -> bool:
    def has_sound_sites(view: Any) -> bool:
        return not view.get("site_problem") or (is_lopsided and "half of the members" in view["site_problem"])

    return all(has_caught_up(view) and has_sound_sites(view)
               and all(one["served"] and one["copies"] >= one.get("wanted_copies", COPIES) for one in view["shards"])
               for view in map(view_of, members))

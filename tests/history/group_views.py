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


def is_whole(members: list[Process], is_lopsided: bool = False) -> bool:
    def has_sound_sites(view: Any) -> bool:
        return not view.get("site_problem") or (is_lopsided and "half of the members" in view["site_problem"])

    return all(has_caught_up(view) and has_sound_sites(view)
               and all(one["served"] and one["copies"] >= one.get("wanted_copies", COPIES) for one in view["shards"])
               for view in map(view_of, members))

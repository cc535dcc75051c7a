"""Runs the clients and the faults side by side, and ends the run as soon as it cannot go on."""

import time
from collections.abc import Collection
from concurrent.futures import FIRST_EXCEPTION, Future, ThreadPoolExecutor, wait

from clients import Clients, Phases, RunIsOver
from faults import Faults
from fixture import PATIENCE_S

LOOK_EVERY_S = 0.1


def drive(clients: Collection[Clients], phases: Phases, seconds: float, faults: Faults | None = None) -> None:
    """Runs until every kind of fault has struck and the time is up, then gives the mesh a calm in which to finish."""
    troubles = faults.tasks() + faults.upgrade_tasks() if faults else []
    tasks = troubles + [task for banks in clients for task in banks.tasks()]
    deadline = time.monotonic() + seconds

    def look(awaited: list[Future[None]]) -> bool:
        """Whether those tasks have ended. Raises if any task has failed, or a node."""
        wait(awaited, LOOK_EVERY_S, FIRST_EXCEPTION)
        if faults:
            faults.check_nodes()
        for task in running:
            if task.done():
                task.result()
        return all(task.done() for task in awaited)

    with ThreadPoolExecutor(len(tasks)) as pool:
        running = [pool.submit(task) for task in tasks]
        try:
            while time.monotonic() < deadline or (faults and not faults.every_kind_seen()):
                look(running)
            phases.closing.set()
            while not look(running[:len(troubles)]):
                pass
            phases.calm.set()
            deadline = time.monotonic() + PATIENCE_S
            read_back = 0
            while not look(running) and time.monotonic() < deadline:
                # Between machines, reading a long run back one batch at a time can take longer than that by itself.
                before, read_back = read_back, sum(each.read_back for each in clients)
                if not faults and read_back > before and not any(each.is_writing() for each in clients):
                    deadline = time.monotonic() + PATIENCE_S
        finally:
            phases.closing.set()
            phases.over.set()
            if faults:
                faults.end_nodes()
    for task in running:
        if not isinstance(task.exception(), RunIsOver):
            task.result()

"""The controller's side of a plain mesh: bills, declared stops and invoices."""

import csv
import time
from collections.abc import Iterable, Mapping
from pathlib import Path

from fixture import Row
from nodes import Done, Node
from plain_mesh import Mesh, write_table
from waiting import awaited, day, written


def rows_of(done: Done) -> list[dict[str, str]]:
    return list(csv.DictReader(done.stdout.splitlines()))


def pages_of(gateway: Node) -> set[bytes]:
    try:
        return {page.read_bytes() for page in gateway.data.glob("ledger/*.page")}
    except FileNotFoundError:
        return pages_of(gateway)


class Controller:
    """Its bills begin on the day on which it was made, unless told otherwise."""

    def __init__(self, mesh: Mesh, first_day: str = "") -> None:
        self._mesh, self._first_day = mesh, first_day or day()
        self._stops: list[Row] = []

    def bill(self, *options: object, environment: Mapping[str, str] | None = None) -> Done:
        return self._mesh.operate("bill", "--from", self._first_day, *options, environment=environment)

    def billed_bytes(self, bank: str) -> int:
        return sum(int(row["bytes"]) for row in rows_of(self.bill("--by", "bank")) if row["bank"] == bank)

    def await_billing(self, bank: str, least_bytes: int) -> None:
        awaited(lambda: self.billed_bytes(bank) >= least_bytes, f"{bank} was billed for {least_bytes} bytes", 0.3)

    def stop_banks(self, *banks: str) -> None:
        """Each posts its last page as it stops. If that took too long, it is started again to post it."""
        def has_posted(gateway: Node) -> bool:
            if not gateway.is_running():
                gateway.start()
            gateway.stop()
            kept = {page.read_bytes() for page in self._mesh.coordinator.data.glob("ledger/*/*.page")}
            return pages_of(gateway) <= kept

        for bank in banks:
            self._stops.append((bank, written(time.time(), "%FT%TZ"), day(2)))
            awaited(lambda: has_posted(self._mesh[bank]), f"{bank} posted its pages")

    def declare_stops(self, gaps: Iterable[Mapping[str, str]] | None = None) -> Path:
        """The file that excuses these gaps, or all, and the time since each bank was stopped."""
        rows: list[Row] = [(gap["bank"], gap["from"], day(2) if gap["kind"] == "not_yet_posted" else gap["until"])
                           for gap in (self.gaps() if gaps is None else gaps)]
        return write_table(self._mesh.folder / "stops.csv", "bank,from,until", rows + self._stops)

    def gaps(self) -> list[dict[str, str]]:
        return rows_of(self.bill("--unknown"))

    def check_invoice(self, rows: Iterable[Row], *options: object, header: str = "from,to,bytes",
                      environment: Mapping[str, str] | None = None) -> Done:
        invoice = write_table(self._mesh.folder / "invoice.csv", header, rows)
        return self.bill("--invoice", invoice, *options, environment=environment)


def disputed(checked: Done) -> list[str]:
    """The rows of an invoice that are found wrong."""
    rows = rows_of(checked)
    assert rows, checked.stderr
    return [f"{row['from']}>{row['to']} {row['finding']}" for row in rows if row["finding"] not in ("ok", "not_known")]

"""Batches with properties, which in a stoppable channel also expire or are withdrawn. They judge nothing."""

import random
import time
from datetime import UTC, datetime, timedelta

from gateways import Batch, Gateways
from record import Session

LIVES_S = (-2, 0.02, 0.05, 0.1, 0.5, 3, 3600)
TRIES_TO_WITHDRAW = 5


def add_terms(batch: Batch, chance: random.Random, may_expire: bool) -> None:
    batch.properties = {f"Key.{number}": chance.choice(("", "a=b, 100%", "Zürich\n", chance.randbytes(450).hex()))
                        for number in range(chance.randrange(5))}
    if may_expire and chance.random() < 0.5:
        expiry = datetime.now(UTC) + timedelta(seconds=chance.choice(LIVES_S))
        batch.expires_at = expiry.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def withdraw(gateways: Gateways, session: Session, batch: Batch, delay_s: float) -> None:
    """It races the batch's own submission too."""
    time.sleep(delay_s)
    for _ in range(TRIES_TO_WITHDRAW):
        if gateways.withdraw(session, batch.label, 0).status != 404:
            return

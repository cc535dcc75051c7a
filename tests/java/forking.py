"""A fork, for the tests of the client and of the bridge."""

import shutil

from banks import TwoBanks


def fork(test: TwoBanks) -> None:
    """All that bank-a has sent so far is then in doubt. The receiver's chain has one batch, `other`."""
    test.a.back_up("late")
    for bank in (test.a, test.b):
        bank.kill()
        shutil.rmtree(bank.data_dir)
    for bank in (test.a, test.b):
        bank.start()
    test.await_session()
    test.send("other", b"other")
    test.a.kill()
    test.a.restore("late")
    test.a.start()
    test.await_session("forked")

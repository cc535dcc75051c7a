# `leftovers list` deleted a withdrawal that a takeover had left behind

- **Found by:** an independent tester (a model), on outcomes and groups.
- **Showed:** the survivor had a payment but not its withdrawal. It was delivered, and the returning members' copies were deleted unnamed.
- **Cause:** a leftover went as soon as the group had its bytes, whatever had been asked for it.
- **Fix:** a withdrawn one stays until the group has stopped it. The list says how to withdraw it again, or that it was stored.
- **Not done:** passing it on unasked. The bank may have decided otherwise since the takeover, and nothing else of a leftover goes without the staff.
- **Test:** `test_a_withdrawal_that_a_takeover_left_behind_is_passed_on_or_listed`.

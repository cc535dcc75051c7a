# `may-stop` counted on a relay that dropped everything

**Found by** an independent tester (a model), on the operator's tools. In an idle mesh of three routes, one relay drops all data and answers its neighbours and the coordinator. `may-stop` says yes to another, and batches are then refused.

**Cause.** The answer took the lack of a report for evidence. An idle session tests only z+1 routes, and with traces that carry no data.

**Fix.** The senders [probe the routes that a yes rests on](../may-stop.md#probing-on-request) before it is given.

**Cost.** A yes takes 2 to 4 s, and a probe costs as much as 2 kB of batches. A no takes no longer than it did.

**Still open.** Gateways of 0.7.0 and earlier take no orders, so their sessions are judged as before. "Not known" would have stopped the upgrade of every relay until the last bank had upgraded, and so would "not known" for just the idle ones: an upgrade may take relays before banks. That was not built. `test_no_yes_counts_on_a_relay_that_drops_everything_of_an_idle_old_sender`, on the real 0.7.0, is expected to fail.

**Tests.** `test_no_yes_counts_on_a_relay_that_drops_everything_in_an_idle_mesh`, and `tests/mesh/random_stops.py`.
On 400 random maps, 326 stops were allowed and brought no refusal. Of the rest, 66 got a no, and 8 were refused with or without the stop. Without the fixes, 6 of 60 of the tighter maps got a false yes, one of them with z = 0.

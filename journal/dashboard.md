# What the dashboard says

The first version was run against the hostile workloads, and its screenshots changed three things.

- **Evidence drowned the suspects.** One silent relay filled the whole panel with a line for each of its links, so a
  second suspect would have been out of sight. Each suspect now has one line, with its links counted by fault.
- **It framed honest relays.** Both ends of every failing link were marked, so one suspect and a few other faults turned
  most of a 40-relay mesh amber. A link that touches a suspect now marks nobody else. With five faulty relays among
  600, and 99 failing links, exactly those five are marked.
- **It cried wolf.** One of 1,560 sessions was `peer_down` for a moment on a starved machine, and the headline said that
  the close would not finish. Batches must now have stood still for 10 s. Infeasible and forked sessions count at once.

An operator's trial of 0.2.0 then found that the page was often wrong, always in one of four ways.

| It took | For | Now |
|---|---|---|
| Bytes handed to the transport | Progress. A full inbox read "on course", and a 20 Mbit/s bank 66.7 | Bytes that the peer acknowledged, counted once whether a receipt or the transport tells first |
| No news | Good news. A dead gateway's backlog vanished, and a new coordinator saw no stall | The last word is kept and marked, and a backlog must be seen to move |
| Today's terms | Those of old bytes. A new price moved the ratio with nothing sent | Bytes are priced as they are reported |
| The gateways' plans | The state of the relays. A dead relay that no plan used was "idle" | Relays report their own links, and a node is down by its neighbours' word |

One bank could also name any relay. Two are needed now. But on `examples/small` a real forger was accused by one bank only, since no other's busy plan crossed it, and the
page said "No suspects". So one bank's word is shown, in amber, and raises no alert.

An independent tester (a model) found the same four mistakes again in 0.3.3, in places that the first fixes had not reached.

| It said | Because | Now |
|---|---|---|
| "On course, nothing waiting", while a member that could not report held 320 MB | Silence was judged by bank, and the other members reported | It is judged by session |
| The same of a dead member as of that one, and "up" of a bank with no spare | Members did not say whom they hear | They do, in a field that older coordinators skip |
| "Up", with every link, for 22 s after neighbours died together | Each one's last report vouched for the other | A word that is older than a node's loss does not count for it |
| "Survives 1 more" with the gateway down, two prices for one plan, and an old bill beside a new optimum | The session's view had its own sums | One price, the ratio of the time, and no margin without both gateways |

For dead neighbours, three other ways were weighed and not built. Reports every 2 s would cost five times the signatures and calls, on 1,000 relays, and still leave 6 s.
Believing one neighbour would let a bad relay have an honest one shown as down. Asking for two leaves a line of two dead relays up, since each has one live neighbour.
So one neighbour's word gives "unknown", which raises no alert, and "down" only once the relay has also missed its own report. A relay whose neighbours all died with it has no accuser,
and is doubted because it has not reported their loss within 4 s.

A third trial (by a model, on 0.4.1, in a browser) found answers that claimed more than the reports showed.

| It said | Because | Now |
|---|---|---|
| Healthy relays were down when a carrier was cut: up to 10 at once on `examples/small`, over 6 s | A cut relay still reports, and its idle links fail one by one. Each such word was newer than the healthy end's last report, so that end seemed to have died | A loss that both ends report counts against neither. A witness must be one that nobody has lost, and the accused gets 4 s to answer |
| "Restore" five healthy relays, for a bank that was cut off | A gateway counts a relay as failed when its own link to it is | A relay is named only if it has failed for others too. Otherwise the link is, or the bank |
| A time to clear for a dead peer's backlog | With no pace measured, the reserved rate stood in | Only a backlog that moves gets a time |
| "On course" beside peers that were down | Nothing had stood still for 10 s yet | "Cannot tell" until then. "Blocked" still waits, so it does not cry wolf |
| "On course" for a batch that had missed the deadline while its gateway was down | A restarted gateway dates its backlog from its start | The coordinator notes which numbers were first seen after a restart, and since when it had not heard. If the deadline lies in that gap, it cannot tell |
| "Blocked" for 6 s after a restart, of a channel that moved | A hold was presumed to last | The presumption gives "Cannot tell" |

The first guess was to ignore a witness that reaches nobody. That is kept, but is too slow alone: keepalives are up to 6.5 s apart, so a cut relay claims some links for 8 s.
The cost is that a cut carrier's relays show as suspects for some seconds before they show as down, which took 7 to 12 s for all six in five cuts. Before, the first was down after 2.4 s, but they came and went until 10.7 s. Killed relays take 4 to 6 s.

It uses no library. The coordinator sums everything and sends bounded lists, the sessions' grid is one character and
one canvas cell for each session, and a part is patched in place when its data changes, so focus and selection stay. With 1,000 relays, 100 banks
and 396 sessions, the overview was 115 kB and took 4 ms to serve, and drawing all of it took 64 ms in headless Chromium
on a busy machine (`bench/coordinator/at_scale.py`).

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

It uses no library. The coordinator sums everything and sends bounded lists, the sessions' grid is one character and
one canvas cell for each session, and a part is patched in place when its data changes, so focus and selection stay. With 1,000 relays, 100 banks
and 396 sessions, the overview was 115 kB and took 4 ms to serve, and drawing all of it took 64 ms in headless Chromium
on a busy machine (`bench/coordinator/at_scale.py`).

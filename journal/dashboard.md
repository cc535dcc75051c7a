# What the dashboard says

The first version was run against the hostile workloads, and its screenshots changed three things.

- **Evidence drowned the suspects.** One silent relay filled the whole panel with a line for each of its links, so a
  second suspect would have been out of sight. Each suspect now has one line, with its links counted by fault.
- **It framed honest relays.** Both ends of every failing link were marked, so one suspect and a few other faults turned
  most of a 40-relay mesh amber. A link that touches a suspect now marks nobody else. With five faulty relays among
  600, and 99 failing links, exactly those five are marked.
- **It cried wolf.** One of 1,560 sessions was `peer_down` for a moment on a starved machine, and the headline said that
  the close would not finish. Batches must now have stood still for 10 s. Infeasible and forked sessions count at once.

It uses no library. The coordinator sums everything and sends bounded lists, the sessions' grid is one character and
one canvas cell for each session, and a part is drawn again only when its data changes. With 1,000 relays, 100 banks
and 396 sessions, the overview was 115 kB and took 4 ms to serve, and drawing all of it took 64 ms in headless Chromium
on a busy machine (`bench/coordinator/at_scale.py`).

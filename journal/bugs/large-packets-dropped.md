# With large packets dropped, a session kept accepting batches and delivered none

- **Found by.** An independent tester (a model), as a lead on 0.2.0. It repeated over virtual packets in 0.3.0, where the path's limit was under 1,228 bytes.
- **How it showed.** The session was `infeasible` for 11 s, then accepted batches for about 4 s, over and over.
- **Cause.** A link never sent less than 1,200 bytes at a time, so it stuck at its first large frame and was closed after 15 s. The next
  connection carried small frames, which cleared the failure.
- **Fix.** If datagrams of the safe size vanish too, the link falls back to 576 bytes, which every IPv4 host must take. The session then delivers.
- **Test.** `Connection.GoesOnWhenEvenSafeDatagramsSilentlyVanish`.
- **Cost.** Headers are 7% of such packets, and not 3%. A relay that drops all data puts its links there too, until the next search for a larger size.
- **Second fix.** A link may carry less than 576 bytes (RFC 791), and at 552 the session delivered nothing, and went between `infeasible` and `peer_down`. A link now falls back once more, to a packet
  of 256 bytes. Greetings are padded to that size, so a path that carries less gets no link and stays refused. Holes that have waited 3 s are asked for 20 at a time, so that the request fits too.
  `Feasibility.PathsThatCarryOnlyTinyPacketsDeliverOrStayRefused` fails without this, and `Connection.GoesOnOverAnyPathThatCarriesAGreeting` ties the two sizes together.
  It costs about 75 bytes for each greeting, and headers are 16% of such packets. It was run over virtual packets only.
- **Not built.** Padding the handshake to 576 bytes. Two such datagrams take as long at 10 kbit/s as a dial may.

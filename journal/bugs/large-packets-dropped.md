# With large packets dropped, a session kept accepting batches and delivered none

- **Found by.** An independent tester (a model), as a lead on 0.2.0. It repeated over virtual packets in 0.3.0, where the path's limit was under 1,228 bytes.
- **How it showed.** The session was `infeasible` for 11 s, then accepted batches for about 4 s, over and over.
- **Cause.** A link never sent less than 1,200 bytes at a time, so it stuck at its first large frame and was closed after 15 s. The next
  connection carried small frames, which cleared the failure.
- **Fix.** If datagrams of the safe size vanish too, the link falls back to 576 bytes, which every IPv4 host must take. The session then delivers.
- **Test.** `Connection.GoesOnWhenEvenSafeDatagramsSilentlyVanish`.
- **Cost.** Headers are 7% of such packets, and not 3%. A relay that drops all data puts its links there too, until the next search for a larger size.
- **Not built.** Padding the handshake, as QUIC does, would keep down a link that cannot carry even that. But two such datagrams take as long at 10 kbit/s as a dial
  may.
- **Still open.** 576 bytes is what every IPv4 host must reassemble, but a link may carry as few as 68 (RFC 791), and these packets may not be fragmented. At 552 the session delivers
  nothing, and goes between `infeasible` and `peer_down`. `Feasibility.PathsThatCarryOnlyTinyPacketsDeliverOrStayRefused` is expected to fail.

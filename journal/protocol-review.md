# Reading the protocol as an attacker would

The simulator and the nine misbehaviours all passed, so the question was what they never try. Each fault below was
found by reading, shown by a failing test, and then fixed, apart from the narrow links, which a test found.

| Fault | Why nothing had met it | Fix |
|---|---|---|
| An old copy of an acknowledgement ended the polling and woke nothing, so a lost generation waited for the next write | It needs the poll lost too, somewhere that the sender cannot see. With the break at its own uplink, the first test passed | Only a new acknowledgement answers a poll |
| An uplink that read for 1 ms in every 251, and dropped it all, kept 200 MB from arriving in 20 s at a reserved 400 Mbit/s | Without the dropping, its marks gave it away, and the first test passed | Within its reserved rate a session waits for no z uplinks |
| Two relays that failed toward one neighbour made a z = 2 session infeasible | Culprits were counted greedily, and the neighbour tied with them | An exact search first, up to 8 culprits |
| Old advice kept a session sending after the map had failed the cut condition | Certifying knows nothing of revoked relays or capacity | Advice must itself meet the condition |
| A link stayed closed for ever once the session that found it failing left the map | Probes needed that session | They need none |
| A burst on links of 2 Mbit/s or less made its own session infeasible. 5 Mbit/s was fine | A trace waits behind what the socket has taken | Its timeout allows for 256 KiB at the link's capacity |
| A relay that reconnected and then delivered got the link after the next mixer called `lost` | The mixer owed for symbols that came after its mix | They are `late` |
| A few relays with many links could declare the mesh overloaded | Each link had a vote | Each node has two |
| A bank could stop a relay with an oversized mix, fill a link's budget at a mixer, name a node outside the map to a peer's ledger, or pin a generation for each byte of a window | The attackers are all relays | A bound for each |

Guesses that were wrong: z = 0, z = 3, free links, 60 uplinks, chains of 120 relays and 300 ms links all worked at once.
So did 120 seeds of random maps under attack, and 300 seeds of z relays that moved and mixed their misbehaviours,
with no stall over 2 s.

Left as they are, and stated in `docs/banks/threats.md`: a bank can still use up a link's budget of signature checks. A budget
for each bank would multiply what a bad relay can make its neighbour check, and relays are the ones not trusted.

## A relay that feigns slowness

Tests through a slow relay had just been rationed, and a sender had begun to pause for its slowest route. Both believe what a relay
says of itself, and none of the ten misbehaviours tried that. The attacker in `tests/protocol/feigning_test.cc` does. Each case ran on
the virtual mesh at `471d935` too, with the attacker at each uplink of either bank.

| The one bad relay | `471d935` | `a89bedd` | `12575dc`, the fix |
|---|---|---|---|
| Drops, and adds 3 s to the time that it says it held each trace. The sender's honest uplinks fail for 5 s and come back | Delivers within 1 s | In 2 of 16 places, `infeasible` for the whole 200 s | Within 1.5 s |
| The same, with no other failure | Named in 3.5 to 4 s | In 9 of 16 places, not named in 40 s | Named in 4.6 to 6.1 s |
| After the receiver has paused for 0.8 s, lets out its symbols 2 to 6 s late, marked as queued | Longest stall 2.7 s | 7.9 s | 2.7 s |

The ration went to whichever test asked first, and the order never changed. Now no link is refused for more than 3 s. A pause was renewed by
each straggler, while only a landing could show that the delay was over. Now something must land between two pauses.

Left as it is, and the same at `471d935`: that late relay, if it tells each audit that its symbols are queued, can hold a session near
its reserved rate for as long as was tried. With 11.4 Mbit/s reserved and 11 or 60 offered, as little as 9.5 arrived over a minute. The pacer stands at the
reserved rate nearly throughout, and the shortfall is from gaps between bursts, which a floor does not make up. Closing the link would cure it for
a third more money, which an attacker could then spend at will.

Guesses that were wrong:

- The watch on uplinks silences no narrow or distant link. That was tried at 0.5 to 8 Mbit/s, in either direction or both, and at 300 ms.
- A relay cannot replay an acknowledgement that says `cut_off`, since only a newer one is read.
- With no other failure, the feigner caused no resend, no `infeasible` and no false name in 48 runs.
- In 300 seeds of relays that were killed, paused, cut or bad, with one left bad, the session always delivered again, at worst in 5.8 s.

Reading found nothing in the vouchers, the store's gaps and shared commits, or the timers.

# A displaced gateway stays up

A gateway that learns of a newer process under its key must stop. The first version of the role was to exit with an
error. Under `Restart=on-failure` that starts a process which is newer still, and displaces the other, which exits and
is restarted in turn: the two would take the sessions from each other for ever. An exit status of its own would fix our
unit, but no other supervisor.

So it drops its links and its line to the coordinator, answers every request with `503 displaced`, and sets
`relaymesh_gateway_displaced`. `/healthz` still answers, so that a liveness probe does not restart it either.

## Proof, and handshakes with no state

A gateway used to stop on the bare word of more than z neighbours or banks. Three ways to prove a successor were weighed.

| Proof | Against |
|---|---|
| Count carriers, and no banks | No proof at all: more than z bad neighbours still stop it for good |
| The newer process signs its start time | An old start can be replayed once a clock has stepped back, and a clone with a slow clock is never fenced |
| The newer process signs the older one's random incarnation | Two live processes could each be got to sign for the other |

The third needs no clock, since an incarnation cannot be known before it starts. The count of witnesses stays for its one weakness.

The receiver also kept 16 half-open handshakes, which replayed hellos could fill. Slots for each neighbour would still be shared with a bad relay further up. So it keeps
none: its half follows from the hello and a secret, which it replaces at each confirmation. That is the fence too. The cost is a repeated hello in the first poll.

The count of witnesses later stranded gateways, and gave way to an order of incarnations: see [bugs/old-gateway-ousts-replacement.md](bugs/old-gateway-ousts-replacement.md).

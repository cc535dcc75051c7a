# A displaced gateway stays up

A gateway that learns of a newer process under its key must stop. The first version of the role was to exit with an
error. Under `Restart=on-failure` that starts a process which is newer still, and displaces the other, which exits and
is restarted in turn: the two would take the sessions from each other for ever. An exit status of its own would fix our
unit, but no other supervisor.

So it drops its links and its line to the coordinator, answers every request with `503 displaced`, and sets
`relaymesh_gateway_displaced`. `/healthz` still answers, so that a liveness probe does not restart it either.

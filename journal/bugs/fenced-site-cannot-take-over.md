# Members that were left behind could neither deliver nor take over

**Found by** an independent tester (a model), on takeovers.

**Seen.** North took over, and was lost before the others heard of it. They had a majority, so a takeover was refused as needless, while the peer refused their batches.

**Cause.** The need was judged by votes and copies alone.

**Fix.** An owner whose session is refused for a later takeover says so in its heartbeat, and the command is then taken. The peer's word allows no more than that: the staff must still name the stopped members.
The refusal is known by its text, which 0.4.0 sends too.

**Test.** `Takeover.MembersThatAPeerRefusesMayTakeOverThoughTheyHaveAMajority`.

**Cost.** One look at each session's report every second.

**Left.** A sender does not tell a receiver why it aborts, so a bank that only receives never learns of it.

# Refusing releases before 0.4.1

A mesh upgrades from 0.4.1, and an older one goes to that first. Code that served only older programs could go, if such a program is never misread.

No greeting or heartbeat names a release, and 0.4.0 speaks the same versions of the wire as 0.4.1. So each refusal rests on something that 0.4.1 always sends and earlier ones never did.

| Between | The mark | Deleted |
|---|---|---|
| Neighbours | The greeting says that the link is terse | Plain links |
| Members, for 0.3.3 | The TLS handshake offers the hand-over | Messages in TLS's own records |
| Members, for 0.4.0 | The heartbeat has `contacts` | Holding back channels and shared bytes, the older rules of a takeover, and optional parts of a heartbeat |

Raising the oldest wire version would have been plainer, but 0.4.1 would have been refused too.

## What stays

These looked like code for old programs, but have no mark to refuse by, or another use.

| Code | Why |
|---|---|
| A sender's rules for a receiver that reports no landings or needed resends | An old gateway can still reach a new one through relays of 0.4.1 |
| The coordinator's sum of all channels, and a gateway's reading of leave to recode | Reports and advice cross no link. Without these, an old gateway's backlog would have no age, and an old coordinator would seem to forbid recoding |
| `Heartbeat::promised_bytes` | 0.4.1 reads it for a member that it hears and that does not hear it |
| The commands' ways round a parameter that is turned down | A proxy or a limited token turns it down too, and the rest is a line each |
| Every reader of stored data | All that any release stored must open |

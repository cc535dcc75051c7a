# What a signer must see

## The problem

`map sign` showed the first 40 changes, nodes first, at three lines for each new relay. An independent tester (a model) enrolled 50 relays and, by a slip, set one z to 0.
That was change 154 of 254. The summary showed a bill 25% lower, and the map was signed. The same tester split a carrier in two with an en dash, so a session that had to survive a carrier had both routes on one.

## Options

| Option | Verdict |
|---|---|
| List everything | 1,732 lines for that tester's larger change. Nobody reads them |
| Sessions before nodes | Mends one input. 41 changed rates hide the z again, and a relay's new tag widens a policy with no change to any session |
| Stop at every change of a key or a term | Each rotation of a key would need the flag, so scripts would always give it |
| **Three weights** | Chosen. Weaker changes stop the signing. Others that bear on trust are shown in full. The rest are summed up by carrier, so 50 relays with 200 links take one line |

Policies and carriers are judged by their effect, and not by their text: a policy is wider if it allows a relay that the old one ruled out, as the old map had that relay. So a tag that is renamed everywhere passes, and a relay that gains a tag does not.
A relay is followed by its key through a change of id.

## What does not stop

| Change | Why |
|---|---|
| A bank gains a key | It is the first step of every rotation, and no program can tell a thief's key from the bank's |
| More operator keys at the same threshold, and `--start-over` | Each is asked for by its own option. A start-over binds only the nodes whose `operator.pub` was replaced |
| A new session with a low z | It weakens nothing that any map had. It is shown in full |

## A session that returns

At first a return was only shown in full, since no map kept a session's terms. So two maps could take z to 0 with no flag.

| Option | Verdict |
|---|---|
| Stop at every return | Smallest. But a return on the same terms is the common one, and scripts would learn to give the flag |
| Compare with the earlier maps in `ends/` | A co-signer has only the previous map |
| **The tombstone keeps the session's record** | Chosen, at about 20 bytes. A co-signer checks it against the previous map |

A tombstone of 0.5.0 has no terms, so its return stops the signing until the earlier maps supply them. A co-signer cannot check terms that come that way, and is shown their z.
A relay that is retagged while the session is away is a change to read then, and is not counted against the return.

## Spelling

Names are compared by their letters, marks and digits, folded for case and width. A list of dashes and apostrophes was the smaller change, but misses `Trans Net` and `Trans.Net`.
Dropping all punctuation made `zone-1-1` and `zone-11` one, so a gap between digits counts. Accents count too. Only the reader of CSV files refuses, so every signed map still opens.

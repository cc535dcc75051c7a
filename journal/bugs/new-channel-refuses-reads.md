# A new channel refused waiting reads

With no fault, 40 rotations of a bank's key gave 34 waiting reads `503 catching_up`. Release 0.4.1 gave 33. The history checker's founding failed on it now and then.

A lone receiver says "nothing newer" only once the sender has confirmed that no clone has more. It compared what it held at the question with all that the sender had signed *on an earlier channel*.
A rotation opens a new channel, so a batch that was sent to this very process after the question counted as a clone's.

Each run of a receiver signs under a random epoch, and gives it in the handshake. The sender now states what it signed for *other epochs*. A receipt counts only if it went past what the receiver had as a channel opened.
That left one refusal in each session, at its first rotation: a lab's first map names no mesh, and the name is part of the epoch. The sender now leaves that part out.

| Option | Result |
|---|---|
| Compare with what is held at the answer | Wrong: a refill may have brought what a clone released before the question |
| Let the read look again | Every denial in the API would need that loop |

The wire is the same, and a sender of 0.4.1 still states the higher number. A copy of a running process's memory has the same epoch, so only the receipts that it gave show it.

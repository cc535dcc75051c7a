# `leftovers send` doubled a batch whose id was forgotten, and broke `After`

**Found by** independent testers (models), on takeovers and on the commands. Past the retention of names, `--all` delivered a collected payment again. Sending by id put a batch ahead of the one that it was `After`.

**Causes.** The command asked only the look-up by id, and took "not found" for "never had". It held a leftover back only behind one that the same run had chosen, though an ordinary channel does not keep `After`.

**Fix.** If the outbox has forgotten as far as the leftovers, the command looks for each in the vault, and deletes one whose receipt is there. If the vault has a gap, or a fork dropped the batch, `--all` holds it, and the staff may still name it.
In an ordinary channel, a leftover goes only when the earlier ones have been sent or dropped.
`trace` was rejected for the search, since its answer says only in words that the vault has a gap.

**Cost.** One search of the vault for each such leftover. Staff who want only a later one must drop the earlier ones first.

**Tests.** The three of `LeftoversTest` on the vault, on naming a leftover, and on the earlier ones.

**What the first fix got wrong,** by an independent tester (a model), on leftovers:

- It took any receipt of that id and bytes for the leftover's. A standing order repeats both, so `leftovers list` deleted the only copy of the later one. 0.7.0 had sent it. Now only a receipt at or past the leftover's number counts. An earlier one may be a namesake or the bank's own repeat, so the leftover is held until the staff name it.
- It skipped the vault once the earlier leftovers had been dropped, though the bank's repeat may have taken their numbers. The bound now comes from all that was kept.
- A leftover that was `After` a forgotten batch could never be sent. The vault now answers for the predecessor too.
- A third tester showed that this answer, filed under the predecessor's id, passed for any namesake: it deleted one leftover, and sent another whose own predecessor was withdrawn. It is now kept for each dependant, and must fit the predecessor's number.

# Why the surplus is z and not 2z

**The problem.** A relay that rewrites symbols makes errors, not erasures. A code with no keys cannot see which symbols
are wrong, so each bad route costs two of surplus: one for the symbols lost, and one to find out where. On n disjoint
routes it sends n/(n-2z) times the payload and needs 2z+1 routes. Once each symbol can be checked against a key, a
rewritten one is simply dropped. That costs n/(n-z), and z+1 routes are enough.

**What it is worth.** The keyless price is the price of our own stripes at twice the z, so the allocator measures both:
`relaymesh plan close --alone --no-recoding --json`, then again with `--z 2` and `--z 4`. These are means by declared
rate on `close`, before overhead, as a share of three copies on the three cheapest disjoint routes.

| Scheme | z = 1 (1,554 sessions, three copies $0.1265/GB) | z = 2 (6 sessions, $0.0997/GB) |
|---|---|---|
| Keyless code, n/(n-2z) | 0.939 | 1.794 |
| z+1 full copies | 0.639 | 1.000 |
| Stripes, n/(n-z) | 0.492 | 0.598 |
| Recoded, in whole symbols | 0.453 | 0.566 |
| One path, no surplus | 0.304 | 0.296 |

The keyless code is hardly a code here. Most banks have three uplinks, so n is 3, n-2z is 1, and it *is* three copies.
At z = 2 the five uplinks of the largest banks make it five copies. The formula suggests that the gap closes as n grows,
and it does, but n is set by a bank's uplinks and not by the 600 relays. A bank with two uplinks could have no
protection at all.

**The choice.** Keys cost a tag on each symbol, and exact delivery needs cryptography in any case. They nearly halve the
bill at z = 1, and cut it to a third at z = 2. So the certifier checks one condition, that enough symbols arrive
*without* any z relays, and nothing in the planner knows about errors.

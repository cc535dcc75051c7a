# A silence still counted after its test had been answered

- **Found by:** The simulator's overload series, in seed 100101109.
- **How it showed:** One of three relays was dead, and another's two links each held frames for about a second. Every test through it was answered, and yet the session sent nothing for 3.8 s and gave `503 checking_routes`.
- **Cause:** A hop gave up on the first link, mostly for the time that the second had taken. The late answer put the delay on the second link, and only a link with a delay of its own had its silence withdrawn.
  So the first stayed closed until a probe passed, and newer tests kept timing out before that.
- **Fix:** A late answer also withdraws the silence of each link before the one that delayed it, if that link went on acknowledging.
- **Test:** `Overload.RefusesNoBatchForASilenceThatAnAnswerHasDisproved`.
- **Cost:** None that we found. A bad relay could already have a silence withdrawn, by answering late.
- **Tried first:** Withdrawing the silence of every link that a late answer crossed. After relays had been starved, one pinned map then accepted a batch 3.2 s after its cut broke, and one of 800 new ones had a late `422`. The rule that was kept had neither.

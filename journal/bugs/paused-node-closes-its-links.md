# A node that woke from a pause closed its own links

- **Found by:** An independent tester (a model), on the links' fixes.
- **How it showed:** After a pause of 18 s it said of a healthy relay "it answers, and takes nothing", and what the link held was lost.
- **Cause:** The 15 s that a neighbour has to take something ran on through this end's own pause.
- **Fix:** They start again when the link has not been looked at for half of that time.
- **Wrong guess:** That this alone would do. An acknowledgement that had waited unread then set the time back to when it came.
- **Test:** `Connection.DoesNotTakeItsOwnPauseForAStall`.
- **Cost:** None.

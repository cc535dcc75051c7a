# A file that was dropped under 0.6.0 was sent after a lost disk

- **Found by:** a model that read the manual's limits.
- **Showed:** `fork resolve` dropped a file while either bank ran 0.6.0. The sender then lost its disk, and the file came back to the outbox with a new date. The hot folders sent it.
- **Cause:** only a resolution made a [drop list](../files-in-doubt.md#the-receiver-keeps-the-list), and a missing list was read as an empty one.
- **Fix:** a sender that has had a resolution and has no list makes the first from its own records, even if they are none, and tells it as always. So a missing list now means "not known", and a sender that has also lost its records holds every file. A list that has lapsed is told as an empty one, so that a receiver with a new disk has one too.
- **Test:** `upgrade_drops`, from the real 0.6.0.
- **Cost:** a sender that has ever resolved a fork, and loses its disk before its peer has a list, holds each file for that peer until the ids from before the loss are forgotten. That is a week by default. It lasts for as long as the peer runs 0.6.0.
- **Left:** a list that a second resolution began, under 0.7.0 or after the loss, says nothing of the first. Lists do not record which resolutions they cover, and those of 0.7.0 cannot gain that. The rule of dates stays for this.

# A peer that was down was taken for a broken cut (open)

- **Found by:** `history_channels`, once, on a loaded machine.
- **Showed:** the map drained a relay. The receiver was cut off for 1.6 s and then killed, while one of the sender's uplinks was cut and another relay stopped.
  3.3 s after the receiver's cut began, nine batches got `422`, naming its three uplinks.
- **Cause:** not traced. The sender may not have heard from all of the peer's neighbours. The standing that a session now keeps across a new map is also a suspect.
- **Tried:** twelve more runs each of 0.4.0 and 0.4.1 did not show it.

# A file was put in doubt though its peer had run throughout

- **Found by:** an independent tester (a model), on the hot folders.
- **Showed:** the owner restarted while the peer was paused, and then crashed under an upload.
- **Cause:** a gateway that has not heard its peer gives no `peer_epoch`, and the folders stored that over the one that they knew.
- **Fix:** they keep the last that they were told. If it still lasts, the peer has run since before the try.
- **Test:** `SendingFaults.ThePeerVouchesForAFileThatWasTriedWhileItWasUnheard`. In `APeerThatCountsNoForksVouchesForNothing` the peer now gives none from the start, as 0.3.3 does.

# An old disk with no agreement served a stopped payment of an ended channel

- **Found by:** a model, reading [the fix before](upgrade-locks-an-ended-stoppable-channel.md). It was then reproduced.
- **Showed:** a disk stored a channel's first payment, unheard. The next disk signed it as in doubt. The channel left the map, the first disk was put back, and it served the payment and a receipt.
- **Cause:** a disk with no agreement at all was exempt from withholding, so that an upgrade from 0.7.0 would lock nothing.
- **Fix:** the exemption is gone. A disk that was caught up at the end, as 0.7.0 records too, still shows all. Any other may be a backup, so it holds what is uncollected and names `statement from --through`.
- **Cost:** a sound disk of 0.7.0 that missed the end needs that one command.
- **Test:** `Stopping.ADiskWithNoAgreementAsFrom070HoldsAChannelThatEndedWhileItWasDown`. It replaces a test that demanded the exemption.

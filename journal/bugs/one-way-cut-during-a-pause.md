# A link that was cut one way during a pause counted as starved

- **Found by.** An independent tester (a model), on sessions and links.
- **How it showed.** A relay was paused, the link into it was cut, and it resumed. With another route dead, `422` gave way to `202` for 21 s. 0.3.1 did not do it.
- **Cause.** The relay answered the pings that had waited in its socket. That ended the stall, and no steady run of answers could follow.
- **Fix.** A neighbour that is heard for 1 s with no gap of 0.3 s is not starved, though it answers nothing.
- **Test.** `StarvedRelay.IsNotOneThatWasCutOffOneWayWhileItWasPaused`. In the tester's two scripts `422` now comes 0.6 s and 1.4 s after the node resumes.
- **Cost.** None known.
- **Not done.** To ignore answers to old pings. A starved relay may read only old ones in its turn, and would be refused wrongly.

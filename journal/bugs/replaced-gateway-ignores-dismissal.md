# A replaced machine that returned ignored the proof of its replacement

- **Found by:** An independent tester (a model), on the links' fixes.
- **How it showed:** After a cut of 2 s it answered `422` and named healthy relays for 26 to 29 s, and only then said `displaced`.
- **Cause:** It threw a dismissal's proof away while it still had its own silent link, which lasts 30 s.
- **Fix:** A valid proof ends that link too.
- **Test:** `Succession.AProcessThatComesBackIsSupersededWhileItStillHasItsOldLink`.
- **Cost:** None.

# A copy of the outbox renewed a stale marker

- **Found by:** an independent tester (a model), as a lead from the code. A test then showed it.
- **Showed:** a half-written file waited, since its marker was older than it. After `cp -a` of the folder it was sent.
- **Cause:** a marker counts from its birth if that is later than its write time, so that a copied template serves. But a copy of the folder is born anew too.
- **Fix:** if the file itself is older than its birth, only the marker's write time counts. One that the watch saw come after its file still does.
- **Test:** `DropFolderTest.NorAfterACopyOfItThatKeepsTheTimes`.
- **Cost:** a writer that copies in both its file and an older marker with their times, while nothing watches, must touch the marker. A notice says so.

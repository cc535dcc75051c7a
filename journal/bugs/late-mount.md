# A volume that came late, or was away, gave files the wrong bytes

**Found by** an independent tester (a model), on the bank's tools.

**How it showed.** A batch appeared empty or with another's bytes, and two more lay hidden under the mount point. All
were collected.

**Cause.** A draft was written by descriptor and renamed by path, which by then was the volume's old draft. The cursor
of the one folder was then saved in the other. 0.3.0 still had the first fault for a volume that came during a download.

**Fix.** Drafts have random names. A round whose private folder has been swapped is thrown away, and a folder that
brings its own cursor is believed. The lock remembers its mount point: while nothing is mounted there, no job of the hot
folders takes a step, and `receive` stops. A process that starts on the bare mount point cannot know. What it saves
there is fetched again once the volume comes, unless the bank has removed it from a hot folder.

**Test.** `tests/bank/collector_faults_test.cc`:
`AFolderThatIsSwappedDuringADownloadGetsItsOwnNextBatchesWithTheirOwnBytes` and
`NothingIsSavedOnTheMountPointOfAVolumeThatHasGone`.

**Cost.** To go on without a volume, restart the process.

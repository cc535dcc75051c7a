# An `rm -r` that paused after its listing, while a file came, collected the unread files

- **Found by:** An independent tester (a model), on the clients.
- **How it showed:** `rm -ri inbox/PEER` asked about the first of three unread files. A fourth came, and the answer took 3.5 s. `rm` failed on the new file, and the three were collected.
- **Cause:** A file that had come over two looks before the first deletion counted as one that `rm` had listed. Sparing it then showed a reader.
- **Fix:** The listing may be five looks old, like any other step of an `rm -r`, if it ends just where later files began to come.
- **Test:** `InboxGoes.AlmostThoughTheDeletingBeginsAWhileAfterThatFileCame`.
- **Cost:** Someone who discards all older files unopened, within five seconds of an arrival and not two, gets them in `held/`.
- **Still open,** as `AlmostThoughTheDeletingBeginsLongAfterTheNewFileCame` shows: a longer pause still counts as a reader's, as it does between two deletions. It is the same as discarding the oldest file, which status asks for when that one holds the mark back.
- **Built, and undone:** No limit on the age of such a listing. That test then passes, and no other fails. But where files come one at a time, a listing could have ended after each,
  so discarding the oldest file unopened would always put it in `held/`. That is far commoner than the mistake, and a long pause between two deletions would still collect.
- **Options that lost:** Five looks for any listing would hold a file that is picked out of those that came together. `rm` keeps the folder open while it asks, but inotify merges
  like events, so opens cannot be counted, and a file server may keep the folder open for ever.
- **Closed since:** Deleting no longer collects: see [explicit hot folders](../explicit-hot-folders.md). Its tests gave way to `InboxGoes.BitByBitWithAnyOtherFolderAmongArrivalsReadsAndRestarts`.

# A large upload chased its shard round a sound group

- **Found by:** an independent tester (a model), on the clients.
- **How it showed:** A preloaded library capped three equal disks at 25 MB/s. Four tries of four to upload 300 MB got `503 no_owner`, and each owner logged that its disk was far slower than the others'. It also showed at 10 and 40 MB/s, and not at 60 or 125. A lone gateway took the file at once.
- **Cause:** The owner's vote queues behind the upload's own writes. The others write only what it feeds them, one write at a time, so their votes are quick and the owner finds its disk slow. A handover for a slow disk is urgent, and does not wait for an upload. One that does wait gives up after 60 s.
- **Fix:** The second holder writes the same bytes, so the share of the time that it needs for them compares the two disks fairly. If that is over a quarter, the owner's disk is *only busy*: it does not begin to count as slow or hung, and the upload keeps its shard for as long as it lasts. The owner sees the share in its own feed, so no message has changed. A second holder with such a backlog is also allowed as long as the owner's own vote takes before it counts as stalled, and one failed try at a term does not close the store.
- **Not chosen:** Letting every move for a slow disk wait for an upload. A disk that really is slow would then hold all of the shard's peers up for as long as the upload crawled.
- **Test:** `LargeUpload.*`, which also checks that a far slower disk and a hung one still lose the shard as soon as before.
- **Cost:** The shard's other batches wait behind the upload's writes, as at a lone gateway. An owner whose disk is up to four times slower than its second holder's keeps the upload.

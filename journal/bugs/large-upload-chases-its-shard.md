# A large upload chases its shard round a sound group (open)

- **Found by:** an independent tester (a model), on the clients.
- **How it showed:** A preloaded library capped three equal disks at 25 MB/s. Four tries of four to upload 300 MB got `503 no_owner`, and each owner logged that its disk was far slower than the others'. It also showed at 10 and 40 MB/s, and not at 60 or 125. A lone gateway took the file at once.
- **Cause, from reading the code:** The owner's vote queues behind the upload's own writes. The others write only what it feeds them, and have no queue, so `SlownessWatch::is_outpaced` finds the owner slow. A handover for a slow disk is urgent, and does not wait for an upload.
- **Fix:** None was tried.
- **Test:** None yet.

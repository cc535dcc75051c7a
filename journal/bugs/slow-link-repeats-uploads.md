# Over a slow link, each file was uploaded 14 to 28 times

- **Found by:** an independent tester (a model), on the clients.
- **Showed:** at 10 Mbit/s to the gateway, `send` stored 258 of 1,000 files of 16 kB in a minute, for 58 MB on the link. The hot folders did the same.
- **Cause:** a group goes side by side, and each file waits a second for the one before. One late upload had all behind it refused, and a whole group was offered again.
- **Fix:** the client sends a window at a time. That falls to a quarter when a file comes too soon, and grows by an eighth otherwise. All 1,000 then took 23 s and 23 MB. At 2 Mbit/s, 4.8 MB took 8 to 11.
- **Test:** `SendingFaults.FilesThatOftenComeTooSoonAreNotUploadedOverAndOver`.
- **Cost:** after one such refusal on a fast link, the window takes about a dozen groups to grow back.

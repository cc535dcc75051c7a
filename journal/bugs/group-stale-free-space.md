# A group answered `429` for a minute after a member's disk had room again

- **Found by:** an independent tester (a model), on groups under faults.
- **Cause:** a copy reported its free space only with a write, and a store that refuses everything writes only its clock.
- **Fix:** an idle feed asks every 3 s.
- **Test:** `Ailing.AnIdleOwnerHearsThatACopyHasRoomAgain`.
- **Cost:** two small messages for each idle feed every 3 s.

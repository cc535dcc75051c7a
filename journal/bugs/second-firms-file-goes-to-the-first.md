# A file that waited for an id's second firm went to the first, if the id returned to it

- **Found by:** An independent tester (a model), on the hot folders' latest fixes. 0.3.2 does it too.
- **How it showed:** Maps that were signed from scratch gave an id to firm A, then B, then A, and the sender's gateway had an empty disk at each. A file that waited for B went to A.
- **Cause:** `follow_peer_keys` kept both firms' keys, so that [a thief's map could be undone](waiting-files-go-to-a-newcomer.md), and `Peer-Keys` passes on any one of them.
- **Fix:** Another firm's keys replace the old one's. The folders do not take them up while the gateway lists that peer as `another_firm`, as it does under a thief's map.
- **Test:** `MapFromScratch.AFileForTheSecondFirmDoesNotGoToTheFirst`. The test of the thief's map made the same calls and wanted the opposite, so it is now on real processes:
  `test_a_file_still_goes_to_the_first_firm_once_a_wrong_map_is_undone`.
- **Cost:** One field in `GET /v1/peers`. Only a group's owner of that peer knows it, so files can wait there after such a map is undone, until they are moved out and back.
- **Wrong guess:** That nothing tells the two cases apart. The folders see the same keys, but the gateway knows.

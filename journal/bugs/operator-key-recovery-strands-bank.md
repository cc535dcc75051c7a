# After the recovery from a stolen operator's key, a bank was another firm for good

- **Found by:** An independent tester (a model), on upgrades, backups and groups.
- **How it showed:** The thief's map had given a bank another key. On the operator's next map its peers answered `409
  session_closing`, across restarts.
- **Cause:** A store remembered only the keys of the latest map, and the operator's map knows none of the thief's.
- **Fix:** It remembers every key that a map has accepted from the peer, up to 1,024, and keeps the oldest.
- **Test:** `MapChange.ABankIsTheSameFirmAfterTheOperatorHasUndoneAThiefsMap`.
- **Cost:** 32 bytes of store for each rotation and peer.

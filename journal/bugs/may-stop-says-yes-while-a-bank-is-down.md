# `may-stop` said yes on unprobed routes while a bank was down

- **Found by:** an independent tester (a model), on the operator's tools.
- **Showed:** one bank of two was down, and one relay of three dropped everything. Another relay got a yes, and batches were refused once the bank was back.
- **Cause:** the routes of a sender that was down were skipped, and a loss on the last link to a receiver that was down was excused.
- **Fix:** the answer is "not known" for a relay that such a bank has a link to, or that is on the stripes of its sessions. A wave leaves those out. Any other stop leaves these sessions their stripes and the bank its links.
- **Cost:** those relays wait for the bank, or for a map without its sessions.
- **Not done:** holding up every relay that the sessions could use, which is the whole mesh. So a stop elsewhere can still take a detour that a session will need, if one of its stripes has failed unseen.
- **Test:** `test_a_bank_that_is_down_holds_up_the_stop_of_its_own_relays_only`.

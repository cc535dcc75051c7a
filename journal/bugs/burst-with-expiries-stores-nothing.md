# An overloaded channel of expiring payments stores nothing (open)

- **Found by:** an independent tester (a model), on operations.
- **How it showed:** Links of 4 Mbit/s were offered 280 payments of 10 kB a second, which each lived 5 s. After 10 s, 617 were stored, and after 40 s no more. Without expiries 3,554 were, for the same bill. Every answer was true. 0.7.0 does the same.
- **Cause, from reading the code:** `Sender::passage_of` leaves out a batch's bytes only once it has expired. Batches go in order, so a sender that is behind always sends the one with the least life left, which expires on its way.
- **Rejected, without building them:**
  - Voiding a batch that cannot arrive in time at the measured delay. That stops it before it has expired, against the promise "Only a cause stops a batch". A wrong estimate would void a payment that was in time.
  - Holding such a batch back until it has expired. That keeps the promise and saves its bytes. But the next batch then has as little life left, so still none is stored.
- **What might work:** Refusing a new batch whose expiry comes before the backlog ahead of it can have left. That is a new refusal, and needs a measure of the channel's pace.
- **Test:** `test_an_overloaded_channel_stores_a_share_of_its_expiring_payments` is expected to fail.

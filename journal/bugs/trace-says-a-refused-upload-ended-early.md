# `trace` said that a refused upload ended early

- **Found by:** an independent tester (a model), on the clients.
- **How it showed:** Two of three relays stopped, and `send` was refused with `422`. Once they were back, `trace` said that the upload "ended early", and nothing in its answer named the cut. A refusal for size is traced rightly.
- **Cause:** `Outbox::admit` presets that reason. `put_batch` refuses for a lack of routes after the upload has begun, and does not replace it.
- **Fix:** The API tells the upload why it refuses it, for a single batch and for the parts of a `POST`.
- **Test:** `test_trace_does_not_say_that_a_refused_upload_ended_early`.

# `send` tried again an upload that a fork had dropped

- **Found by:** the maintainers, looking for [the mistake of `send --all`](send-all-resends-a-dropped-batch.md) elsewhere.
- **Showed:** only against a mock: an upload gets `504 in_doubt`, and `fork resolve` drops it before the next try.
- **Cause:** `send` repeated an unsure upload without asking what had become of it.
- **Fix:** it looks the file up first, by the check that `send --all` uses.
- **Test:** `test_a_send_whose_upload_got_no_sure_answer_does_not_resend_what_a_fork_dropped`.
- **Left:** a fork that begins and is resolved between that look-up and the upload, or whose record is lost with the disk.
- **First try:** it repeated any failed look-up in silence, so a fork held `send` for its whole wait. An independent tester (a model) showed that. It now waits only for a gateway that is away.

# Renewing the token ended `receive --follow`

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** At the last step of the manual's renewal, `receive` exited with `401`, though its file had the new token. [The fix for withdrawn tokens](withdrawn-token-keeps-open-requests.md) caused it.
- **Cause:** The gateway now hangs up on the old token's poll. libcurl repeats a call that got no answer on a kept connection, with the old header.
- **Fix:** After a `401` the client reads the token's file again, and repeats the call if the token has changed. A streamed upload is left to its caller.
- **Test:** `Http.RepeatsACallWhoseTokenWasReplacedWhileItWaited`.
- **Cost:** A copy of each call's headers.

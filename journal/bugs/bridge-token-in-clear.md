# The JMS bridge sent its token in clear off loopback

- **Found by:** a model, looking for the commands' bug elsewhere.
- **Showed:** `gateway = http://` with another machine was accepted.
- **Cause:** nothing checked it.
- **Fix:** it is refused at the start, as by the commands.
- **Test:** `test_what_cannot_be_made_safe_is_refused_at_the_start`.
- **Cost:** such a bridge needs `https://`.

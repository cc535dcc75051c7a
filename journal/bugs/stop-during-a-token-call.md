# A stop during a call of the token crashed or hung

- **Found by:** An independent tester (a model), on certificates and tokens.
- **How it showed:** About one SIGTERM in ten that came just after a SIGHUP ended in SIGSEGV, SIGABRT or a hang.
- **Cause:** The token is asked on a detached thread, and `exit` tore down the module, p11-kit and OpenSSL under it. Look-ups of names had such threads too.
- **Fix:** The program waits up to 5 s for those threads, and then ends without `exit`. The first try did not wait: in two of three runs of the test SoftHSM then no longer had the token. Probably a write of its own was cut short, but that was not traced.
- **Test:** `test_a_stop_during_a_call_of_the_token_is_clean`.
- **Cost:** A stop takes 5 s longer while a token or a name server hangs.

# The example reader died of a proxy's error page

- **Found by:** an independent tester (a model), on the Java client and the JMS bridge.
- **Showed:** behind nginx, `reader.py` ended with a traceback when the gateway restarted.
- **Cause:** `many.py` parsed every error as JSON.
- **Fix:** an error that is not JSON is raised like any other refusal.
- **Test:** `test_it_outlasts_a_proxys_own_error_page`.
- **Cost:** none.

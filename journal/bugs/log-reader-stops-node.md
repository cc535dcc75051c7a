# A log's reader that stalled froze a node, and one that ended killed it

- **Found by:** an independent tester (a model), on 0.2.0.
- **Cause:** lines were written to the pipe as they came, and waited for it.
- **Fix:** a line that the pipe will not take is lost and counted. It came with the rest of 0.3.0, and the first case passes.
- **Test:** `PipedLog.LosesLinesRatherThanWaitForItsReaderAndSaysHowMany` and `PipedLog.OutlivesItsReader`.

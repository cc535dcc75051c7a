# A long list of a fork, asked for at another member, aborted the owner

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** With 26,000 batches in doubt, `GET /v1/forks/PEER` made the owner fail its check on the size of a message.
- **Cause:** An answer that is not a download went between members as one message, of at most 16 MiB.
- **Fix:** A larger one goes in pieces, as a download does.
- **Test:** `Tunnels.CarryAnAnswerThatIsLargerThanAnyMessage`.
- **Cost:** None.

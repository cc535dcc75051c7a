# The hot folders collected the unread files of an ended channel

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** after a clean restart, a file that was then deleted was not named as vanished, and could not be fetched.
- **Cause:** they collected all that the gateway awaited, whether it was unread in the inbox or only copied to `held/`.
- **Fix:** they do as `receive` did: collect again only what the cursor has as done, and doubt what it has yet to fetch. `held/` is left for a done batch whose chain the gateway cannot check.
- **Test:** `InboxGoes.NeverAndAGatewayThatAwaitsItsFilesGetsNoneThatIsUnread`, and `test_hot_folders_doubt_what_an_old_disk_has_of_its_only_session_once_that_has_left`.
- **Cost:** a session that awaits a collection now waits for the staff. It used to go on, with the only copy in a hidden folder that a clean-up could empty unseen.

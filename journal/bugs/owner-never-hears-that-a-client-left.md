# A withdrawn token's waiting upload was delivered, through another member

- **Found by:** an independent tester (a model), on the API.
- **Showed:** an upload waited while the routes were in doubt. Its token was withdrawn and its connection closed, and the batch was accepted once the relays returned.
- **Cause:** a member told the owner only of a reader that had gone. Its one word for that closes the tunnel, and a change's outcome is needed for the audit log.
- **Fix:** a new message says so and leaves the tunnel open.
- **Test:** `Tunnels.TellTheOwnerThatAnUploadsClientHasGoneAndStillBringItsAnswer`.
- **Cost:** an owner on an earlier release closes the tunnel at that message, so the request is logged as in doubt.

# A restored root sent a waiting file a second time (a limit)

- **Found by:** an independent tester (a model), on the hot folders and `send`.
- **Showed:** a root was backed up with an untried file in `sending`, and restored after the gateway had forgotten that id.
- **Cause:** the disks are then exactly those of a file that was never sent.
- **Not fixed:** it is the limit on ids that are used again after their retention. docs/limits.md now names this form of it.

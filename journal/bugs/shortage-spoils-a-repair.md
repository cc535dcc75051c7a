# A shortage of descriptors in a repair passed for damage

**Found by** an independent tester (a model), on damaged copies, by reading.

**Seen.** A survivor that could not open a file for a moment answered that it lacked the chunk, so the heir gave up bytes that the group had. If the heir itself was short, its records counted as unreadable, and the takeover went on from a copy that was behind.

**Cause.** Verifying had learned to tell a shortage from damage. Looking for flaws, and reading spares, had not.

**Fix.** The first looks again. The second says nothing, and is asked again.

**Test.** `Takeover.MendsTheHoldersCopyFromOneThatIsBehindThoughEitherIsShortOfDescriptors`. Both of its cases failed before.

**Cost.** A repair waits for as long as the shortage lasts.

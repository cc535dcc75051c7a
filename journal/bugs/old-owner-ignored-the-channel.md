# An owner on 0.3.3 took a named channel for the unnamed one

- **Found by.** The tester (a model), in a group of which one member had been upgraded.
- **How it showed.** `?channel=cards` read, submitted to and collected the unnamed channel, where `404` was due.
- **Cause.** Only the first member checks a request's parameters, and the old owner ignored this one.
- **Fix.** A member passes no request for a named channel to one that runs 0.3.3.
- **Test.** By hand, with that release's program: four such requests failed before, and none after. The suite has no such program.

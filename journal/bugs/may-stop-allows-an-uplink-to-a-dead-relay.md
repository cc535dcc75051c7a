# `may-stop` allows an uplink that leads to a dead relay (open)

**Found by** an independent tester (a model), on `may-stop`, in one of 24 random meshes. With z = 1, a bank reaches its peer by r2 or r6, and has a third uplink r1 that leads on to r6. r6 dies, `may-stop r1` says yes, and every batch then gets `422`.

**Cause, by reading.** The proof shows that the stop costs no route, with r6 closed as a whole. The gateway knows only links. Once r1 is down it cannot see the link from r1 to r6 fail, so it needs two culprits.

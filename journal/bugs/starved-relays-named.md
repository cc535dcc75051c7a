# Relays that were only starved were named

- **Found by.** The project's own lab runs.
- **How it showed.** Relays with half a percent of a core between them were named after about 3 s. So was one in the hostile close on a machine at a load of 200.
- **Cause.** A relay's silence got 20 s only once it had answered late. One that is further behind has not answered at all.
- **Fix.** It also gets 20 s while it acknowledges datagrams and answers none of more than z neighbours. A dead or paused relay acknowledges nothing. So does any outage while the gateway finds the mesh congested.
  Plans leave such a relay as soon as ever.
- **Test.** `HardTimes.RelaysWithAlmostNoProcessorTimeAreNotNamed` and `WrongName.AnOutageInACongestedMeshMustOutlastAnyStarvation`.
- **Cost.** A bad relay that acknowledges and only keeps silent is named after 20 s, and so is a dead one in a congested mesh.
- **Wrong guess.** To excuse every silent link that acknowledges. A dropper's outputs look like that, and it went unnamed.
- **What stays.** One relay that gets no processor time for 2.5 s, in a mesh that is otherwise prompt, is paused as far as anyone can tell, and is named.

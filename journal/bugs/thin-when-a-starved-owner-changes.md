# A generation was thin when a starved bank's shard changed its owner

- **Found by:** `mesh_members`, in one of six runs under a sanitizer and extreme load. Later the hostile close at 3 Gbit/s with `--members 3` had two.
- **How it showed:** The lab's `wan` at 900 Mbit/s with `--members 3` on three cores had 40 thin generations of 990. The last relays had dropped their symbols as `link_down`.
- **Cause:** A relay dropped a peer's symbols while no member claimed that peer. Each relay hears of the next claim in its own time, and a busy member takes seconds to open a store.
  Most of those symbols were for a session that had ended. But a sender can shake hands with the new owner through two relays, and count on a third that has yet to hear of it.
- **Fix:** Once a member has given a peer up, the relay holds that peer's symbols and plans for the next claim (`Unclaimed`), for up to 30 s and within a queue's room. Messages and traces still find the bank down.
- **Tests:** `Members.ARelayThatHearsLateOfTheNewOwnerLosesNoneOfTheSurplus` and `SymbolsThatNoMemberComesToClaimAreNotKeptForEver`. Four more runs of that `wan` had none thin of 3,688, though they closed 10 to 35 stores.
- **Cost:** The last link carries up to a window of an ended session's symbols, which the new owner discards.
- **A wrong guess:** That fewer false deaths were the cure. With 20 s of patience no store was closed, and shards that were handed on in good order still left six thin.
- **Not covered:** A member that dies takes its queue with it. That is a fault of the gateway, and the sender starts again with the whole surplus.

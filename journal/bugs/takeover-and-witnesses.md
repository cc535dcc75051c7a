# Two mistakes about witnesses in a takeover

**Found by** independent testers (models), on sites.

| Seen | Cause | Fix | Test |
|---|---|---|---|
| With one holder and two witnesses left of five, no shard was served, and a takeover was refused as needless | The check counted votes and one copy. A term also needs a second holder | It counts those too | `TakeoverByOneHolder` |
| A new address for a witness that was left behind made it hold batches | A member that is left behind is marked as removed, and adding a removed one starts from a blank listing | It keeps its site and its part, and lists itself again when it returns | `Takeover.AWitnessThatWasLeftBehindStaysOneAtANewAddress` |

Neither fix costs anything.

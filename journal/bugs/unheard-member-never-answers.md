# A member that could not reach the others never answered

- **Found by:** An independent tester (a model), on clients' histories.
- **How it showed:** Its calls to the other members were dropped, and theirs arrived. Requests to it hung, and `/readyz` said 200.
- **Cause:** It forwarded to any owner that it heard. Each try took long enough to renew the request's patience.
- **Fix:** A member counts another as an owner only if that one hears it too. It then answers `503 no_owner` after 3 s.
- **Test:** `UnheardMember.NamesNoOwnerThatARequestWouldNotReach`.
- **Cost:** None.

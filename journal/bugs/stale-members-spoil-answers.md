# One member on an old map or release spoiled the group's answers

Independent testers (models) found these, on the API.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| `bundle export` through a cut-off member left out a new bank, with no note | That member gave its own map, and healthy owners sealed the pages | It gives no map unless it has the group's newest, so the client turns to another | `test_a_member_that_may_lack_the_newest_map_denies_no_bank` |
| A sound poll got `400` while a member that lacked its bank was returning | `after` was checked against that member's map, and any `400` ends a gathering | It answers `503`, which the gathering waits out | The same |
| An owner on 0.3.3 took `body=spooled` for an empty batch, and `channel=*` for the unnamed channel | It ignores parameters that it does not know | The member in front answers `410` and `404` | `Tunnels.PassNoRequestForANamedChannelToAMemberThatKnowsNone` |

A lead that `?channel=*` gets `503` beside a stopped member on 0.3.3 did not show. It takes a map with channels, which the coordinator then refuses.

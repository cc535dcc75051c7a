# A changing group dropped or refused expiry and properties

- **Found by:** an independent tester (a model), on groups and mixed releases.
- **Showed:** in five ways.
  1. An upgraded member passed a batch to an owner of 0.6.0, which stored it without its expiry, despite `details=required`.
  2. After a change of owner in the peer's outage, a stoppable channel's first batch could not be withdrawn.
  3. An idle peer never learned that a whole group had been upgraded.
  4. Nor that members had gone back. It sent a label that they could not open.
  5. A new group refused an expiry until all its members had started.
- **Cause:** the label format was passed on only in part, and whatever had not been heard counted as the oldest. A receiver told only of a rise, and only in a status that it sent for another reason. A briefing had no format. Only the member that is asked checks a query.
- **Fix:** a receiver tells of each change, and repeats that until the sender echoes it. A briefing has each peer's format. A member refuses to pass details to an owner that does not read them. An unheard member counts as what it must read to have a copy: the format of this member's stores, or for a founder the newest.
- **Test:** the three of `tests/cases/mixed_releases_test.py`, `test_a_batch_that_is_spooled_after_a_change_of_owner_can_be_withdrawn`, `test_a_new_group_takes_an_expiry_before_its_other_members_start` and `BatchProperties.FollowWhatAnIdlePeerReads`.
- **Cost:** a status and an echo on each channel when a group's format changes, and a few bytes for each channel in a briefing. It was not timed.
- **Not done:** the receiver does not refuse a label that some member cannot read. A restarted member cannot tell an old member from one that is down, so one failure would stop payments. A batch that the peer accepted before it heard of a member's going back therefore still ends the way back.

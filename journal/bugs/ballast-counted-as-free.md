# The space that a gateway holds aside was shown as free

- **Found by:** An independent tester (a model), on sessions and groups.
- **How it showed:** A member with 10 to 30 MiB free was not called full. `disk_free_bytes` read 60 MiB on a full disk.
- **Cause:** One figure served for what the store may still write, which includes its ballast, and for what the disk has left.
- **Fix:** The metric leaves the ballast out. A member is now called full if its disk would have under 192 MiB even with no
  batches, which covers such a disk with or without the ballast.
- **Test:** `test_a_bank_collects_its_way_out_when_another_program_fills_the_disk_before_a_write` compares the metric with the
  file system's own figure. `Ailing.AFollowerThatIsNotQuiteFullDoesNotLimitTheOthers` covers the member.
- **Cost:** None.
- **Not chosen:** Leaving it out of the store's room and a member's health too. It is part of the 128 MiB that a store keeps free,
  so a plain backlog would come within 4 MiB of costing a member its copy.

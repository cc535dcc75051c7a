# A peer gave receipts to members on 0.3.3 that were left behind

**Found by** an independent tester (a model), on upgrades.

**Seen.** The one upgraded member of three took over, and was then killed. The other two delivered as the bank.

**Cause.** They show no era, and nor does a lone gateway, which must never be refused.

**Fix.** A bank needs a new key to go back to one gateway. So a peer notes, with the era, that the bank has had no new key since, and refuses a process with no era while that holds.

**Not chosen.** To have lone gateways show an era of their own. Those that run 0.4.0 would then be refused.

**Test.** `Fence.AMemberThatIsTooOldToShowAnEraIsRefusedToo`. `TheBankMayStillGoBackToOneGatewayOrFoundAnotherGroup` now takes the new key that the manual's steps and the relays ask for.

**Cost.** Two bytes in a record. If the bank gets a new key while such members still run, they were heard again until the old key was retired, which has [since been fixed](new-key-lifts-the-fence.md).

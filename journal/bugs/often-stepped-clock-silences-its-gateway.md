# A clock that has stepped often silenced its gateway

- **Found by:** an independent tester (a model), on takeovers.
- **How it showed:** The receiver's clock stepped by 10 s 1,300 times, and was then set back an hour. Nothing more was delivered, and a restart of that gateway did not help. After 20 steps, delivery went on.
- **Cause:** Each step begins a new boot. Once `ReplayGuard` held 1,024, it refused for a plan's lifetime every new boot whose time was before that of the last one that it evicted.
- **Fix:** It keeps the number and latest date of a boot that it evicts, and refuses just what that boot had signed. It evicts the boot that has stood still longest by its own clock, or the workers of a gateway whose clock was set back would evict each other.
  The numbers are bounded too, at 16,384. Beyond them the rule by date remains, but lapses two hours after the eviction, and so is usually over before it begins.
- **Cost:** Up to 256 kB for such an origin. An origin that makes over 16,384 boots within two hours, and is then set back, still waits. A recording of a boot that has lost its number can pass once after those two hours, where before that needed two hours with no eviction.
- **Test:** `test_a_clock_that_has_stepped_often_can_be_set_back`, `ReplayGuard.HearsAClockThatIsSetBackAfterHoursOfStepsAndRefusesTheOldBoots` and the one after it.

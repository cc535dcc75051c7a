# A policy missed a relay whose region was spelt in another case

- **Found by:** An independent tester (a model), on the commands that people run. It was a lead.
- **How it showed:** With `avoid` `region:moscow`, a plan used a relay in `Moscow`.
- **Cause:** An item only had to match some relay. Carriers were already held to one spelling, but not regions or tags.
- **Fix:** A policy's item is refused if a relay has it in another letter case.
- **Test:** `PlanCommand.RefusesAPolicyThatMissesARelayByLetterCase`.
- **Cost:** None.

# Upgraded gateways recoded though an old coordinator had `recoding = false`

- **Found by:** Reading the [change that caused it](faults-put-sessions-on-stripes.md), before any release had it. The changelog asked for the coordinator to be upgraded first.
- **How it showed:** After a failure, a gateway mended its stripes into a recoded plan.
- **Cause:** Advice said when recoding was forbidden. A coordinator up to 0.4.0 never says so.
- **Fix:** Advice says when it is allowed. A recoded plan in a bank's advice shows that too, which is what 0.4.0 went by.
- **Test:** `LastingFault.ASessionDoesNotRecodeIfACoordinatorThatIsNotUpgradedHasAdvisedOnlyStripes`.
- **Cost:** A bank whose sessions were all advised stripes keeps to them after a failure until the coordinator is upgraded, as it did with 0.4.0.

# A map that was refused at a start, or by a coordinator, was not counted

- **Found by:** An independent tester (a model), on the operator's tools.
- **How it showed:** `relaymesh_refused_maps_total` stayed at 0 after a start with an altered `map_file`. A coordinator had no such metric.
- **Cause:** Both only logged it.
- **Fix:** Both count it.
- **Test:** `MembershipTest.ARestartRefusesWhateverAReloadDoes`, which had expected no count at a start.
- **Cost:** None.

# A standby's report hid a vanished file from `status`

- **Found by:** an independent tester (a model), on the collectors and the bank's commands.
- **Showed:** in 57 to 60 of 60 looks.
- **Cause:** the gateway kept only the latest report, whoever made it.
- **Fix:** each report names its reporter, and the gateway adds up those of the last 10 s.
- **Test:** `test_a_standbys_report_hides_no_vanished_file`.
- **Cost:** none.

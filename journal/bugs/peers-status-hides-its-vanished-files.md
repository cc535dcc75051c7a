# `status PEER` left out that peer's vanished files

- **Found by:** an independent tester (a model), on the fix for [limited tokens](limited-token-sees-too-much.md), which caused it.
- **Showed:** `status` named a file that was deleted from `inbox/b`, and `status b` did not.
- **Cause:** The gateway told a problem's peer by how its text began, and knew only some of the beginnings.
- **Fix:** Each job of the hot folders has its peer, and the report gives it in `problem_peers`. That is a list of its own, so that 0.4.0's gateways still take the report.
- **Test:** `test_a_peers_status_names_its_own_vanished_file`, `test_a_problem_is_a_peers_only_if_the_folders_say_so`.
- **Cost:** Older hot folders name no peers. `status PEER` shows their counts, and only `status` shows their problems.

# `drive replace` took a foreign drive for the replacement

**Symptom.** A tester, which is a model, ran `drive replace --force` with a new drive that was already listed and `foreign`. The command formatted nothing,
removed the good drive and exited with 0. After a swap at one path, an interrupted `replace` could not be repeated.

**Cause.** Any listed path without replicas counted as a repetition, and any state but `down` and `failed` as open. Equal paths were always formatted.

**Fix.** A `foreign`, `duplicate` or `moved` drive is refused before anything changes, with the steps that release it. An open successor at the same path is not formatted again.

**Regression.** The first version took any serving drive with the old one's device name for the successor, as another tester found. It must now have no
replica, unless the drain has begun (`test_serving_drive_with_the_path_of_a_dead_one_is_no_replacement`). So a repetition still fails once
a rebuild has used the new drive: the status shows both cases alike. That case of the second test below is expected to fail.

**Cost.** None.

**Tests.** `test_replacement_by_a_listed_foreign_drive_is_refused` and `test_replacement_after_a_swap_can_be_repeated`.

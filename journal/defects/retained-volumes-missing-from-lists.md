# Retained volumes were counted, but not listed

**Found by** a tester, which is a model, on real processes and in a browser.

**Symptom.** A problem named `old~deleted-1`, but `volume list --problem` was empty, and the dashboard's link gave an error. The status said "3 volumes" above a list of two.

**Cause.** The filter for deleted volumes also applied to the volumes of a problem. The link sent a reserved name, and `volume_count` includes retained volumes.

**Fix.** The list of a problem includes them, with their suffix. The link uses the id. The status has `retained_volume_count`, which the command and the dashboard show apart.

**Rejected.** Lowering `volume_count`: `drive format --force` reads a count of 0 as a sign of lost metadata, and retained volumes hold data.

**Cost.** None.

**Tests.** `test_retained_volume_is_counted_apart_and_listed_for_its_problem` and `test_retained_volume_is_counted_apart_and_its_links_work`.

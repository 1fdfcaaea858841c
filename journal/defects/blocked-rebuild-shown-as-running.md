# A rebuild without a majority was shown as running

**Found by** a tester, which is a model, in a browser.

**Symptom.** With two of four targets dead, a problem said that groups "are being rebuilt" and advised waiting, beside an idle rebuild.

**Cause.** Without a majority no epoch changes, so the records still named all replicas. The classification recognized a missing target only by a short record, and its default was `rebuilding`.

**Fix.** Without a majority, a degraded group that is not copying is blocked, and the reason names the majority. It keeps the cause `rebuild_without_target`, which earlier commands know.

**Cost.** None.

**Tests.** `test_rebuild_without_a_majority_is_blocked` and `test_rebuild_card_names_the_missing_majority`.

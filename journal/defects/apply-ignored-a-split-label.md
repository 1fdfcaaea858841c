# `volume apply` ignored labels that differed only at a comma

**Found by** a tester, which is a model, on real processes.

**Symptom.** The file changed from `["env=prod, team=shop"]` to `["env=prod", "team=shop"]`, and `volume apply` said that the volume already
matches.

**Cause.** It compared the two lists as texts joined by commas. `volume show` printed them alike too.

**Fix.** An entry with a comma or a quotation mark is quoted, so different lists have different texts. A declaration with two values for one
key, of which the last silently won, is refused.

**Cost.** None.

**Test.** `test_apply_distinguishes_labels_that_differ_at_a_comma`.

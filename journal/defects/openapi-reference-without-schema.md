# The OpenAPI document referred to a schema that it lacked

**Found by** a tester, which is a model, on real processes.

**Symptom.** The body of `POST /v1/check-drive-content` referred to `VolumeRecord`, which was not defined.

**Cause.** The document erased that schema from the time when only replies used it. It also described request bodies with the short field and enumerator names of replies, which the parser refuses.

**Fix.** The schema stays. A message that a request spells differently has a second schema, whose name ends in `Input`.

**Cost.** None.

**Test.** `test_references_resolve_and_a_described_body_is_parsed`.

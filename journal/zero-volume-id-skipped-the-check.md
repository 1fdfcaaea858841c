# A `volume_id` of 0 skipped the check

**Symptom.** A tester, which is a model, suspected it, and a test on real processes confirmed it.
`DELETE /v1/volumes/NAME` with `"volume_id": 0`, as from an unset variable, deleted whichever volume had the name.

**Cause.** The parsed request does not distinguish 0 from an absent field. The [fix for null](null-in-api-requests.md) covered only `drive`.

**Fix.** A change with an explicit `volume_id` of 0 gets status 400.

**Cost.** A client that sends 0 for an unset id must omit it.

**Test.** `test_api_refuses_a_missing_value_that_would_widen_a_request`.

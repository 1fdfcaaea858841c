# The API ignored a name in the body

**Symptom.** A tester, which is a model, suspected it, and a test on real processes confirmed it.
`PATCH /v1/volumes/data` with `"name": "other"` succeeded and renamed nothing.

**Cause.** The path silently replaced the field. So it did for `volume_name`, `target_name` and `action`.

**Fix.** A value that differs from the path gets status 400. An equal one is accepted.

**Cost.** None for a client that follows the OpenAPI document, which lacks these fields.

**Tests.** `test_api_refuses_a_body_that_contradicts_the_path`, and `TheBodyCannotOverrideThePath`, which had expected the silent replacement.

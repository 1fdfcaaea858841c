# A null widened an API request

**Found by** a tester, which is a model.

**Symptom.** `"node_names": null` allowed every node, and `"drive": null` or `"drive": ""` drained the whole target. A null also
skipped the checks of `volume_id` and `expected_size_bytes`, and created a volume without its `allowed_nodes`.

**Cause.** The JSON parser of Protocol Buffers treats a null field as absent. The [earlier fix](unchecked-manager-input.md)
refused a null only in an array.

**Fix.** The API refuses every null, and an empty `drive`. Its OpenAPI document has never had a nullable field. The first version missed an empty `drive` in
the lenient JSON that Protocol Buffers accepts, as a second tester found.

**Cost.** A client that sends null for unset fields must omit them.

**Test.** `test_api_refuses_a_missing_value_that_would_widen_a_request`

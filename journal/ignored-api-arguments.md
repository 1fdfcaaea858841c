# The API ignored the query of a change

A tester, a model, sent `DELETE /v1/volumes/NAME?volume_id=STALE`, which deleted the volume that had reused the name.
`POST /v1/targets/NAME/drain?drive=X` drained the whole target.

**Cause.** A `GET` read only its query, and every other method only its body.

**Fix.** Arguments in the other part get status 400. That includes a `GET` with a filter in its body, which listed all volumes.

**Cost.** A client that appends a meaningless query to a change must drop it.

**Test.** `test_api_refuses_arguments_in_the_wrong_part_of_a_request`.

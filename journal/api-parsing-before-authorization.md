# One request of a revoked peer blocked the API

A tester, a model, sent 20,000 numbers in 100,000 nested arrays with a revoked node's certificate. The API, including `/leader`, then
answered nobody for over a minute.

**Cause.** The HTTP server's only thread parsed the body before any permission was checked. The JSON parser of protobuf has no depth
limit for arrays.

**Fix.** The operation is derived from the method and path, and the manager checks revocation, role and leadership for it. Only then is
the body parsed, on a worker thread, and only if it has at most 16 levels. The complete request is authorized again.

**Cost.** The audit entry of a refused API request lacks the arguments of its body. A request with a body starts one thread.

**Test.** `test_api_authorizes_before_parsing_and_limits_the_nesting`.

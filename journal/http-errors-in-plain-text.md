# Some errors of the HTTP API were plain text

**Found by** a tester, which is a model, on real processes.

**Symptom.** A body over 256 KiB got `413 body limit exceeded`, and a malformed request `400 bad version`, instead of JSON.

**Cause.** The HTTP server formatted these itself, and also the 504 for a handler that takes over 120 s.

**Fix.** The API gives the server its formatter. The metrics endpoint keeps plain text.

**Test.** `test_api_refuses_malformed_and_oversized_requests_in_json`. The 504 has none.

**Cost.** None.

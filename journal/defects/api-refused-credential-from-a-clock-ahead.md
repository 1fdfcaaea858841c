# The HTTP API refused a credential from a workstation whose clock was ahead

**Found by** a tester, which is a model. The command line accepted the credential. The API failed its handshake, and called its tokens unsigned.

**Cause.** The API excused only the expiry in OpenSSL's date check, and the control port skips that check.

**Fix.** Both skip it, and check the expiry themselves. No cost.

**Test.** `test_api_accepts_a_credential_from_a_workstation_whose_clock_is_ahead`.

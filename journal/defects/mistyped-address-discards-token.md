# A mistyped address discarded the dashboard's token

**Found by** a tester, which is a model, in a browser.

**Symptom.** `#volumes` in place of `#/volumes` ended the session. `#/volume` said that "volume undefined does not exist".

**Cause.** Every fragment without a slash was stored as the token, and the volume's page did not check its parameters.

**Fix.** Only a fragment with the prefix of a token is stored. Both addresses get an error that names the mistake.

**Cost.** None.

**Test.** `test_mistyped_address_keeps_the_token`.

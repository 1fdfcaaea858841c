# A corrupt reply of the manager counted as a refusal

**Found by** a tester, which is a model, as a lead. Another model repeated it with a proxy that flips one bit in each segment in turn.

**Symptom.** With one manager, `volume create` failed with the code "permission denied", although the volume existed.

**Cause.** A TLS record that failed its authentication had the code of a refused credential. Once all managers have refused a peer, it fails its calls instead of resending them.

**Fix.** Such a record, or one with an invalid header, closes the connection as unavailable. The call is then resent, and acts once.

**Not changed.** Corruption in the handshake still fails a command, which has then had no effect.

**Test.** `test_corrupt_tls_record_fails_no_command_that_took_effect`. `TlsRecordCipherTest` and `TlsRecordTest` expect the new code for the same records. **Cost.** None.

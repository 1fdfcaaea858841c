# A revocation by name missed a credential that was issued after a short write

## Symptom

A tester, which is a model, found it in release 1.2.0. `credential issue` failed on a full disk, and its repetition succeeded. `credential revoke
administrator:alice` then exited with 0, and the credential stayed valid.

## Cause

The next line of `issued-credentials.txt` continued the partial one, so its serial number had other digits in front. The parser read words, and not
lines.

## Fix

An append first ends an unterminated line. The parser reads lines, and skips an incomplete one with a warning: no credential is saved before its line
is. A line that an earlier release has already joined with up to 3 digits cannot be recognized.

## What failed

Rewriting the file atomically would lose the line of a concurrent `credential issue`.

## Test

`test_credential_that_is_issued_after_a_short_write_is_revoked_by_name`.

## Cost

None.

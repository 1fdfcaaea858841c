# A resend replaced a write that was made beside a read-only export

**Found by** a tester, which is a model.

**Symptom.** A node left a write A unconfirmed and attached the volume read-only. Another node read A and wrote B. After the first node
attached exclusively again, the resend of A replaced B.

**Cause.** `Export::get_foreign_flags` took every export that is not shared for an exclusive one, whose other attachments can only read.

**Fix.** Another attachment beside a read-only export counts as a writer.

**Test.** `test_resend_does_not_replace_a_write_beside_a_read_only_export` in `tests/cluster/test_resend_checks.py`.

**Cost.** A second reader beside a read-only export counts as a writer too, so such a resend is compared and not applied.

# A failed export reached no problem or alert

**Found by** a tester, which is a model.

**Symptom.** All writes of a fenced export failed, and the status had no problem. After a restart of the daemon, no metric showed the export either.

**Cause.** Only requests that had started were counted. The gauge of fenced attachments misses an export that did not resume, which has no attachment.

**Fix.** A failed export reports each request that it refuses, which gives the problem `io_errors`. The daemon exports `twinblock_client_failed_exports`, and the alert
`TwinblockAttachmentFenced` uses it too.

**Cost.** None.

**Tests.** `tests/cluster/frontend/test_failed_export_reports.py`.

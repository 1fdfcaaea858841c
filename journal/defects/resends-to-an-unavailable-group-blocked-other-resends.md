# Resends to an unavailable group blocked those to other groups (open)

**Found by** a tester, which is a model.

**Symptom.** A client of a shared export resent 10 MiB to an unavailable group, and one block to an available group. That block got `EIO` after 10 s.
With `--io-timeout never` it waited for the end of the outage. No data is lost.

**Cause.** The comparisons of an export share 1,024 permits, one for each block, and hold them while they wait for their group.

**Not fixed,** and no fix was built. Ignoring the permits after a second without progress would release a whole deep queue in each failover, which they exist to prevent.
Permits for each group need the layout, which an export does not know.

**Test.** `test_resends_to_an_unavailable_group_delay_no_resend_to_another` is expected to fail.

# A leader of release 1.2.0 purged a recovered deletion

**Found by** a tester, which is a model, by reading.

**Symptom.** A metadata recovery can miss an undelete, so it marks each retained volume for a manual purge. During an upgrade, a leader of 1.2.0 purged the volume at the
end of its retention.

**Cause.** That release does not know the mark.

**Fix.** Below feature level 4, the recovery also sets the retention to its maximum of 136 years, which 1.2.0 honours.

**Cost.** The original retention of such a volume is not kept. If a missed drive returns with a later state of that volume, its record differs, and one more recovery is needed.

**Test.** `test_earlier_leader_does_not_purge_a_recovered_deletion`. Without the fix, the 1.2.0 leader listed 999 remaining seconds.

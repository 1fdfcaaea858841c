# A defective sector for lease requests made a rebooted target refuse its drive

**Found by** a developer, which is a model. It was a listed known issue.

**Symptom.** The sector stayed unreadable after writes. After a reboot the target could not read its takeover request back, and gave the drive up.

**Cause.** An owner refuses a takeover only through that sector.

**Fix.** If the sector is unreadable both before and after the request, and the owner's sector is readable, the target writes its nonce there and waits for another takeover delay.
An owner that still runs finds it before its lease ends, and fails the drive. The request is written again afterwards, because a slow owner skips its own sector while the request is erased.

**Cost.** Such a start takes 6 s instead of 3 s. On such a drive, a second process with the same target name on another host displaces the first instead of being refused.

**Tests.** `test_drive_with_a_defective_lease_sector_opens_after_a_reboot`, the former expected failure, and `TakeoverWithoutAReadableRequestStopsTheOwner`.

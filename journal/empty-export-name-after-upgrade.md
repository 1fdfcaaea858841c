# After an upgrade, a client of the empty export name wrote into another volume

**Found by** two testers (models). QEMU connected by the empty name under release 1.0.0. After a reload, a detach and the attach of
another volume, it wrote into that volume.

**Cause.** Version 1 of the saved state lacks `was_selected_as_default`, and its absence was read as false.

**Fix.** State without `tracks_lost_clients` is converted when it is parsed: each NBD export may have had the empty name and a lost
client. That includes version 2, whose false flag can stem from version 1. Its restrictions of volume names become read-only.

**Tests.** `test_client_of_the_empty_name_reaches_no_other_volume`, and `SavedStateTest`.

**Cost.** After the end of an upgraded export, the empty name stays with its volume until the socket file is removed.

**Not covered.** A client that lost its connection before a planned upgrade and has not reconnected counts as idle, so it can reach
the next writable export of the same volume. Counting it as interrupted would rename every export after every upgrade.

# A fence and a deletion relied on the attachment list of a backup

## Symptom

A tester, which is a model, found it. The manager started on a backup that lacked an attachment, while that volume's targets were
cut off. `node fence` succeeded although the node kept writing, and `volume delete` destroyed the attached volume.

## Cause

An attach needs no vote, so a majority of the targets does not prove the list complete. Only the replicas of the volume do.

## Fix

`volume delete` and a restriction of the allowed nodes wait until all replicas of the volume have registered in this term. `node
fence` revokes at once, and then waits likewise for each volume that the node may attach. A change of the allowed nodes now needs
a vote, because the fence relies on that list.

## Rejected

Waiting until the groups serve, as a writable attach does. A merge that lacks space needs a deletion before it can serve.

## Test

`tests/unit/manager/restored_metadata_test.cpp`.

## Cost

After a leader change these commands fail while a group of such a volume has lost all its replicas, until they return or it is
salvaged. `--allow-nodes` needs a majority of the targets. A second tester (a model) found that `node fence` outlasted the command
line's timeout, which hid the cause. It now fails after 20 s, and names the volume.

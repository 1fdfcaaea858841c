# A mirror that was absent at a confirmation is kept

## Problem

`cluster confirm-drives` states that a rebooted drive was not restored from an image. If that was false, the absent mirror had the only copy of
later writes of the same epoch. Its record preceded the group's, so it returned as a former replica, and was deleted or rebuilt.
`drive format --force` had a similar gap: it knew only of diverged replicas that had registered.

## Options

| Option | Result |
|---|---|
| Start a branch at each confirmation | Not built. A branch also marks replicas with *later epochs* as given up, so they would stop blocking attachments, and only eight are listed. |
| Compare commit sequences | They count one drive's commits for all its groups, so those of two drives are unrelated. |
| Store a digest of the confirmed replica, and let an equal mirror rejoin | Not built. It reads the whole map before the group serves. Writes in flight at the power loss make the digests of a busy group differ, so the operator's step remains. |
| List the epoch as unverified in the record | Chosen. |

A member that has installed no epoch after an unverified one has diverged. The rule names no drive, so it also covers the current image of the
confirmed drive itself. The list has eight intervals, and the oldest two merge, which only keeps more replicas.

`drive format --force` reads the drive's records, and the leader applies `descends_from` to them. So the check also covers a drive that the
metadata does not list.

## Cost

After a true confirmation, a late mirror needs `cluster delete-diverged-replicas` and a full copy instead of a catch-up. It no longer repairs an
unreadable block of the confirmed replica by itself; `recover-metadata --set-aside` serves it for a copy.

## Wrong guess

A check at registration seemed enough. A silent or hung member returns without one, so the activation marks it.

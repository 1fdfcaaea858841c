# Reissued ids and mixed histories

## Ids after a restore

A site was restored from images while two newer targets were absent. The next volume got the id of the one on those targets, and
its deletion deleted both at the next `recover-metadata`. A resize could reissue group ids in the same way, which nothing detected.

| Option | Result |
|---|---|
| Record the UUID of each deletion | Not built. Every drive stores the deletions, which are a few ranges today and would then grow without bound. Two live volumes with one id would still need an operator. |
| Random ids | Not built, for the same growth. Group ids have only 32 bits. |
| Skip a random number of ids whenever M2 skips epochs (chosen) | One recovery now restores the volumes of both histories. |

The first restore reissues no id unless the lost history has created 2^28 volumes or 4,096 groups. If both histories have skipped from the
same backup, their volume ids overlap with a chance of about one in 4 billion for each volume created, and their group ids with one in 61,000
for each group. That is too likely for groups, so each group after a skip starts with a branch: an equal id then counts as diverged.

## Mixtures

`--set-aside` chooses a history for each group. Two cases served blocks of both histories in one volume: a group that had not forked, and
entries that chose opposite sides in two groups. The first report named only the former.

The second case was invisible, because each gap had its own random id. All forks of one term now share an id, so the first fork that only one
side has names that side in every group. A recovery is refused unless those ids are equal in all groups that both histories of the volume use.

It is refused also if the operator keeps the history in use. "In use" cannot be proven after a partition, in which both sides have served.

## A restore with memory

A reviewer (a model) noted that targets which return from images with their memory show no reboot, so nothing skips ids. A skip in every term would
still miss a manager that returns with its memory. A recovery therefore refuses a recorded deletion if none of the targets that recorded it lists a holder of the volume.

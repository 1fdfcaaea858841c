# An optional wait after a site reboot

## Problem

A restore of every copy and every witness from images returns old data. No process can tell it from a power loss
([indistinguishable-restores.md](indistinguishable-restores.md)), after which the cluster must serve without an operator.

## Options

| Option | Result |
|---|---|
| Always wait | Every power loss of a site needs an operator. Rejected. |
| A setting that only makes a new leader wait for a majority that has not rebooted | The first design. It misses two restored mirrors of five targets, whose images are from after the manager's last commit: the other three verify the metadata. |
| That, and no merge of a group without a witness or a confirmation | Chosen, as `confirm_site_reboot`. Two conditions, no new record, and one `confirm-drives` ends both waits. |

The wait needs no stored state. An unverified leader sends no revision, so the targets still report a reboot to its successor.

The setting is off by default. It costs nothing while the cluster serves, and one command after each power loss of a site or of all mirrors of a group.

`tests/cluster/recovery/test_combined_rollbacks.py` runs three restores with and without it. `tests/cluster/metadata/test_site_reboot.py` covers real power losses.

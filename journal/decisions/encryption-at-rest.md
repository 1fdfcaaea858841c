# Encryption at rest

## Problem

In a trial, `grep` found 81,458 of 100,000 test rows on the drive of a killed target. A failed drive cannot be erased, so it could not be returned.

## Options

None was measured: the lab kernel has no dm-crypt, and the guest is emulated.

| Question | Chosen | Rejected |
|---|---|---|
| Where to encrypt | dm-crypt below an unchanged target | In the store: a new drive format, and a key in an unprivileged process |
| Where the key is | A file on the target's server | In the metadata: `recover-metadata` reads the drives, so it would need the keys that it has lost |
| What the key is | The volume key, with no key slot | A passphrase: it adds a key derivation to each start, and one more sector whose damage loses the drive |
| How a drive is found | `/dev/disk/by-uuid` | A scan with libblkid waits for a hung drive. A stored path can change. |
| The sector size | The device's logical one | 4,096 bytes on a 512-byte device: a torn write would garble sectors that the store assumes intact |

A removal used to leave the data in place, so it accepts cases that a format refuses: diverged replicas, unknown volumes and `--assume-lost`.
Destroying the key is a format in effect, so those cases keep it. For the same reason `format --force` refuses a locked device whose key the server has.

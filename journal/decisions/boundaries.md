# Which wrong answers no implementation can avoid

The designs for recovery, metadata and resends called several cases unfixable. A model that wrote none of those arguments checked each against this
test: a faulty and a harmless history look the same to every process, and neither an error, a wait, nor recording more beforehand serves.

## Arguments that hold

| Faulty history | Harmless history | Why no error, wait or record serves |
|---|---|---|
| Every copy and witness of a write is restored from an image. | A power loss before the write | A wait would stop every site after a power loss, and each record is restored too. See [the full argument](indistinguishable-restores.md). `confirm_site_reboot` makes the other choice. |
| The metadata is restored with all targets that it lists, while newer ones are absent. | A power loss before they were added | The same |
| Clones have the addresses and hardware ids of their partitioned originals. | The originals reboot. | The same. A lease would need a clock. |
| A drive of release 1.0.0 that a forced recovery missed returns as a restored image. | It returns intact. | That release stored no witness. The group waits, so no answer is wrong, and one lossless command ends the wait. |
| A client of an NBD server such as `qemu-nbd` resends A after B. | It writes A, B and A. | The daemon has answered each request before it got the next, so its own history is linearizable. An error would forbid A, B, A on every block device, and the server shows the same result on a plain file. |
| Such a server forwards its client's old write to a new export. | The client writes that data now. | The client selects the server's export name, not ours, and the write first reaches the daemon after the attach. |
| A remote NVMe host abandons a write, its close is delayed, and another host writes before the keep-alive deadline. | The first host still waits. | No process knows of the close. Only a round trip to every host for each write could tell, and a host can abandon the write just after that too. |
| An operator falsely states that a drive has no owner. | The statement is true, and the owner is dead. | A paused owner equals a dead one, and a dead one's drive must be usable again. |
| A write that a dead host had queued reaches a moved drive. | The drive corrupts that sector. | Only the device could refuse it. Persistent reservations would, where the device has them; files and loop devices have none. Checksums detect it, and it costs one copy. |
| A 1.1.0 target takes the drive of a rebooting target, and stalls in a write before the drive's records or the metadata name it. | The owner restarts under 1.1.0, gets as far, and reboots. | The nonce's owner id hashes an inode number that the reboot has erased, and 1.1.0 records nothing else. The second target may never have registered, so there is nobody to wait for, and a reboot needs no operator. It has acknowledged no write, and starts none after it sees the new lease. It costs one copy. |

## Arguments that do not hold

| Claim | Objection |
|---|---|
| An unrecognized byte relay on an exclusive export is handled by `--nbd-peers relay`. | An option is no fix. An error serves, as it does on shared exports, so it must be the default for every unknown program. |
| The same for a relay that ends while idle, before the next attach | A new export name serves, as it does for a recognized relay. |
| The same for a relay that ended under release 1.1.0 is handled by an upgrade step. | Renaming every inherited export at its next attach would serve. That breaks the fixed URIs of all upgraded nodes, so it is not done, and the case stays a known issue. |
| An operator's salvage is final for blocks whose map page was unreadable. | Keeping the sources serves, and destroys nothing. |
| A map page without a witness may be an image, so its blocks are lost. | That justifies a read error, but not freeing the page. |

## A command's stated risk, not a boundary

`recover-metadata --allow-missing-targets` loses a setting that only the missing drives have. The design says that the reporting drives could record
nothing. That is too strong: storing each setting on a majority would narrow the case to a missing majority. But the default recovery waits, the flag
ends that wait, and the command names the volumes, so no answer is wrong. It must not destroy the data of those drives.

# A lower copy count could drop the only preserved version of a lost block

**Found by** a model, by reading. Only the manager's part was reproduced, with stub targets.

**Symptom.** `volume update --copies 2` deleted a replica of a group with lost blocks.

**Cause.** A replica that stays in its group completes its copy even if full mirrors refuse its preserved versions (R12). It is then their only holder, and the manager does not know that.

**Fix.** The count of a group does not fall while it has lost blocks, as [for omitted data](lower-copy-count-deleted-only-copy.md).

**Cost.** Such a group keeps its third copy until the blocks are overwritten, discarded or accepted.

**Test.** `LowerCopyCountTest.WaitsUntilNoBlockIsLost`, which fails without the fix.

# Third copies used up the rebuild reserve

**Found by** a tester, which is a model, on real processes.

**Symptom.** `volume update --copies 3` was accepted up to 94% of six targets. After the loss of one, the rebuild never ended and overwrites
failed with "no space".

**Cause.** The check compared with the capacity of the drives, and not with what a new volume may take.

**Fix.** It uses the rebuild reserve for the new copy count. Three copies on three targets still have none.

**Cost.** A third copy is refused earlier.

**Test.** `ThirdCopyTest.SequentialUpdatesKeepTheRebuildReserve`.

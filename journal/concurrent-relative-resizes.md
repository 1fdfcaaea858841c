# Concurrent relative resizes lost growth

A tester, a model, ran 20 commands `volume resize --size +1M` in pairs. All succeeded, and the volume grew by 16 to 18 MiB. With unequal
amounts, a command could also fail with "cannot shrink".

**Cause.** The command computed the new size from an earlier query, and the manager accepts an unchanged size.

**Fix.** The request carries the optional `expected_size_bytes`, which the manager checks again just before it changes the size. After a
mismatch the command starts over. Sending only the growth was rejected, because an older manager would ignore it and report success.

**Cost.** One optional field. An older manager ignores it, and behaves as before.

**Test.** `test_concurrent_relative_resizes_all_add_up`.

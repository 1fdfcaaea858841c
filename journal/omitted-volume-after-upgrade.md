# An export of release 1.0.0 resumed although the command line omitted it

**Found by** a tester (a model). `serve first` was reloaded from 1.0.0 and crashed. `serve second` then resumed `first`, writable.

**Cause.** Version 1 of the state lacks `is_from_command_line`, and its absence was read as false.

**Fix.** A planned restart from older state marks the volumes that the command line names. After a crash of 1.0.0, every export counts as named.

**Test.** `test_volume_that_the_command_line_omits_does_not_resume`.

**Cost.** If a 1.0.0 `serve VOLUME` with further exports from `attach` crashes, the new program must be started without volume names to resume those.

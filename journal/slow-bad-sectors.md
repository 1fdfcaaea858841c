# Slow bad sectors made a drive count as hung

A tester, which is a model, let 16 adjacent blocks of a last copy fail after 2 s each. The drive was listed as `hung`, and
reads of intact blocks failed for about a minute.

The store tracked a read and the serial retries of all its blocks as one IO. Each retry is now tracked alone, which costs
nothing. `UnreadableSectorTest.SlowRetriesDoNotCountAsOneHungIo` shows it.

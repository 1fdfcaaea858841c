# `drive format --force` erased an open drive through a second path

## Symptom

A tester, which is a model, showed it on real processes. The command exited 0 on both mirrors in turn, at health `ok`.

## Cause

It took its own exclusive open as proof that no target used the medium.

## Fix

It writes a random number to an unused block, and reads that block through each other path in `drives`. A match refuses
the command, also with `--skip-last-copy-check`. Comparing UUIDs would also have refused clones, which the operator is
told to format.

## Tests

`test_format_refuses_a_second_path_and_accepts_a_copy`.

## Cost and limits

Up to 5 s if a listed drive is hung. For a drive of another target, only the manager's last-copy check applies.

# `volume update` succeeded although no drive had the change

## Symptom

A tester, which is a model, found it. With both targets of a volume down, `--protect` and `--allow-nodes` succeeded. An unforced
metadata recovery dropped them.

## Cause

The command waited for all running replicas, of which there were none.

## Fix

It also waits until at least one replica has confirmed the state.

## Test

`UpdateIsAcknowledgedOnlyOnceAReplicaHasIt`.

## Cost

Without a running replica the command times out after 25 s. The change stays committed.

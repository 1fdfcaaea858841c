# A manager answered queries from an unverified backup

## Symptom

A tester, which is a model, found it. With the targets down, `volume show` listed a deleted volume and denied an existing one.

## Cause

Every query was exempt from rule M2.

## Fix

Only the status and the query for a credential's use are exempt. The others fail with the cause and the remedy.

## Test

`UnverifiedLeaderAnswersNoVolumeQuery`. `BackupDoesNotChooseWrongSurvivorIfANodeKnowsANewerEpoch` read an epoch with such a query,
and now checks the store and the drive.

## Cost

Volumes and nodes cannot be listed until a majority of the targets has registered with a new leader.

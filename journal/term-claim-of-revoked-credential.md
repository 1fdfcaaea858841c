# A revoked credential deposed the leader

## Symptom

A tester, which is a model, found it. Each `Hello` with a high term from a revoked target ended the leader's term.

## Cause

`Hello` was exempt from the revocation check.

## Fix

The claim stays with its connection, and counts only once the revocations are loaded and do not list the credential.

## Rejected

A check on arrival alone. Between two terms the manager has no list, so repeated claims would still end each term during its load.

## Test

`tests/cluster/test_manager_election.py`.

## Cost

A manager whose store has lost the terms loads the metadata once more.

# `replace-etcd-member` removed two members

## Symptom

A tester, which is a model, found it. With another member's `--peer-url`, both were removed and no manager could lead.

## Cause

Every member whose name or URL matched was removed.

## Fix

A URL that belongs to a member with another name is refused before any change.

## Test

`tests/cluster/test_manager_election.py`.

## Cost

The command cannot rename a member at the same URL, which was not documented.

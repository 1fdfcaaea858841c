# A DNS outage prevented every takeover

## Symptom

A tester, which is a model, found it. With host names in `etcd.endpoints`, a standby won the election during the outage but could
not load the metadata.

## Cause

The HTTP library resolves the name for each connection, and each watch closes its connection.

## Fix

The client connects to the last known address, which a background thread refreshes every 2 s. After a failed connection it tries
the host's next address.

## Test

`tests/cluster/test_dns_outage.py`.

## Cost

A changed address is used up to 2 s later.

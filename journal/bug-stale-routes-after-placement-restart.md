# Stale routes made healthy keys unreachable

Found by a model that tested the Java client. After 400 moves and a placement restart, a transaction of 800 keys timed out. A key
that had left a group was unreachable while that group was down, and so was a lock whose hint named it.

## Cause

Without the change log, only a rejection replaced a route. A rejection names one key of a batch, and a group that is down rejects
nothing.

## Fix

A rejected batch reloads the routes of all its keys. A request that has found no leader for `client.attempt_timeout` reloads its
routes too. A call to a lock's primary leaves the hinted group after its first failure. All reloads run in the background, so a
failover still does not depend on placement.

## Rejected and remaining

A scan keeps the routes that it fetched at its start, until their group answers.

## Cost

More route lookups while a group has no leader, within the limit of one lookup in flight for each client.

## Test

`StaleRouteTest`.

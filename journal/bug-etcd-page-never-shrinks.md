# The base snapshot of etcd never finished on a modest link

Found by a model that tested the etcd adapter. With 200 small keys before 300 values of 100 kB and 20 Mbit/s, `backup start` timed
out.

## Cause

etcd limits a page by rows. The limit came from the previous page's mean row size, and fell only for an oversized response, not
for one that missed its deadline.

## Fix

A timeout also divides the limit by 16. The client remembers the limit, and doubles it after each page.

## Cost

A scan needs up to five timeouts to report a member that does not answer.

## Test

`EtcdConnectionTest.shrinksAPageThatTimesOut`.

# A client before 0.6.0 slows down while another group has no quorum

**Open.** No transaction on a healthy group failed.

A model that tested upgrades ran a client of 0.5.0 against this release, while one group had no quorum. Its transactions on healthy groups slowed down:

| Client | Servers | Median, ms | Longest, s |
|---|---|---|---|
| 0.5.0 | 862de3e6 | 188, 170 | 2.1, 1.9 |
| 0.5.0 | 2181894a | 58 | 0.34 |
| 862de3e6 | 862de3e6 | 57, 70 | 0.33 |

## Cause

This was read from the code. Such a client does not name the log positions of its prewrites, so `PositionForwarder` sends them to the primary key's group. If that group has no leader,
the prewrite keeps its slot in the client's send window for up to 2 s, and other transactions wait for that slot.

Forwarding lets the store notice a lost prewrite, so removing it would bring back a worse bug. No other fix was tried, for lack of time. Upgrade the client.

There is no expected-failure test. The symptom is a latency of the earlier client, which the build does not contain.

Release 0.7.0 [refuses such a client](minimum-peer-release.md).

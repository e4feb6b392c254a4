# The sidecar never left a partitioned etcd member behind a load balancer

A lead of a model that read the etcd adapter, confirmed by a test.

**Cause.** A member without a leader refuses each call, but keeps its connection. The client then tries the next endpoint of the URL, which for a
load balancer is the same connection.

**Fix.** If the URL has one endpoint, the answer "no leader" makes the next call open a new connection.

**Cost.** An election of such an etcd can now cause a [scan](bug-etcd-repeated-restore.md).

**Test.** `EtcdConnectionTest.leavesAMemberWithoutALeaderBehindALoadBalancer`.

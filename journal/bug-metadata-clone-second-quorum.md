# A metadata clone formed a second quorum

The manual had this as a limit. A model that tested the known limits reproduced it without a short window.

## How it showed

Server 3 was paused and cloned. Its address led to the clone from server 1, and still to the original from server 2. The clone joined.
After a partition into {1, clone} and {2, original}, two placement servers led, and a read missed an acknowledged commit.

## Cause

One peer's answer confirmed an address. The other peer never learned of the clone, so it could not tell the original to exit.

## Fix

A new run needs the confirmation of enough peers that every quorum of an earlier run includes one: both of three servers, or three of
five. The vote gate already needs answers from as many after a crash, so this costs no availability unless the peers disagree. After a
clean stop or an override, one quorum's peers suffice, because the shutdown record or the operator says that the earlier run has ended.

A peer also never returns to a run that has lost the address. Otherwise a DNS answer that flips back would revive the original.

During an upgrade from 0.4.0, a peer without the gate counts as a confirmation. Before, it was enough that the leader lacked the gate.

## Cost

A restarted server waits if a peer answers it but cannot reach it, and `metadata status` names that peer. The peers still keep the last
run only in memory, and a server that loses its address while it is in a quorum still stays there for up to 2 s.

## Test

`ClonePartitionTest.cloneThatOnlyOnePeerReachesWaitsForTheOther`.

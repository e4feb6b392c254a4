# Thrashing after a burst

## Problem
At 300 nodes, a burst of 15 s of load cut the rate from 397,000 to 71,000-107,000 writes a second, and it stayed there.

## Cause
A scale model on one machine collapsed in the same way, from 1,500 to about 500 payments a second, once its clients were short of CPU. Nothing bounded
the transactions that had begun. With a [limit](../kvstore/client/src/main/java/io/tidemark/client/TransactionLimit.java) on them it committed about 2,000.

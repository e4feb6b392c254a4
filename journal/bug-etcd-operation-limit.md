# A restore failed in an etcd with a low `--max-txn-ops`

Found by a model that tested the etcd adapter. The restore exited 1 with "too many operations in txn request".

The target sent 128 rows in a transaction, and halved one only for its size. It now halves one for this error too. Such a target costs a few
refused requests for each 128 rows. The test is `EtcdTargetTest.halvesATransactionWithTooManyOperations`.

# Damage to an SST file's sequence number stopped every replica

**Found by** a model that damaged each part of a restore's file.

**How it showed.** The command was accepted, and RocksDB then refused the file as damaged. Every replica applies the same bytes, also after a restart.

**Cause.** RocksDB excludes the 8 bytes of the global sequence number from the checksum of its block, and checks them only when it ingests the file.

**Fix.** The command is rejected unless those bytes are 0, like any other damaged file. They are read from the end of the file, because the Java API
returns properties as C strings. The check reads the command and not the local file, so all replicas agree.

**Cost.** A search of 4 KiB for each file.

**Test.** `RocksStorageTest.rejectsFileWithDamagedGlobalSequenceNumber`.

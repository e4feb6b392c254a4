package io.tidemark.replication;

import io.tidemark.replication.staging.FileTransfers;
import io.tidemark.replication.transport.PeerStreams;
import io.tidemark.runtime.config.StoreConfig;
import java.util.concurrent.Executor;

/**
 * What the replicas of one process share.
 *
 * @param executor runs handlers that may block. It uses platform threads, so that CPU-bound virtual
 *     threads elsewhere in the process cannot delay a heartbeat.
 */
record HostContext(
    String localNode,
    StoreConfig config,
    PeerStreams streams,
    FileTransfers transfers,
    Executor executor) {}

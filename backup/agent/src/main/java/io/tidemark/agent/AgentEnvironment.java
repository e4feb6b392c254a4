package io.tidemark.agent;

import io.tidemark.agent.upload.RelayPeers;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.SnapshotSource;
import io.tidemark.runtime.config.BackupConfig;
import io.tidemark.storage.ObjectStore;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * What an agent needs from the process that hosts it.
 *
 * @param node the process name, which appears in reports and object names
 * @param storeFactory opens a task's storage URL
 * @param maxObjectBytes the approximate size at which a segment or snapshot file is sealed; one
 *     task uses a small multiple of it in heap
 * @param totalObjectBytes the limit for the sum of those sizes over all tasks
 * @param taskFailer records in the registry that an incarnation has failed, and why
 */
public record AgentEnvironment(
    String node,
    BackupConfig config,
    ChangeFeed feed,
    SnapshotSource snapshotSource,
    Function<String, ObjectStore> storeFactory,
    int maxObjectBytes,
    long totalObjectBytes,
    BiConsumer<IncarnationId, String> taskFailer,
    RelayPeers relayPeers) {}

package io.tidemark.replication.rejoin;

import io.tidemark.replication.proto.MemberState;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a starting replica knows from outside the disks of its group.
 *
 * @param recordedIndex a committed entry that this replica is known to have stored, or 0
 * @param shutdownState the state in which this replica's previous run stopped. The caller must have
 *     consumed its record, so that no later start receives it again.
 * @param shutdownStateReader returns the state in which another member stopped, if that member had
 *     not started again when the call began. It may block or throw.
 */
public record RejoinRecords(
    long recordedIndex,
    @Nullable MemberState shutdownState,
    Function<String, Optional<MemberState>> shutdownStateReader) {
  public static final RejoinRecords NONE = new RejoinRecords(0, null, _ -> Optional.empty());
}

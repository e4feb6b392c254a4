package io.tidemark.replication.transport;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;

/**
 * The two streams to a peer. Requests keep their order only within a stream. See
 * journal/heartbeat-stream.md.
 */
public enum StreamType {
  /** Entries, snapshot files, and the requests that must not overtake entries. */
  DATA,

  /**
   * Small requests, on a connection whose socket buffer holds no bulk data. A heartbeat may
   * overtake entries, because it names none that is in flight.
   */
  CONTROL;

  public static StreamType forRequest(Message request) {
    return switch (request) {
      // SOFAJRaft distinguishes a probe from a heartbeat by its empty data field.
      case AppendEntriesRequest append when append.hasData() || append.getEntriesCount() > 0 ->
          DATA;
      // A successor that campaigns before it has the last entries loses the election.
      case GetFileRequest _, TimeoutNowRequest _ -> DATA;
      default -> CONTROL;
    };
  }
}

package io.tidemark.replication.snapshot;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.tidemark.api.Names;
import io.tidemark.api.UnavailableException;
import io.tidemark.replication.transport.PeerCaller;
import io.tidemark.runtime.concurrent.Futures;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads the snapshot that a leader offers. Whatever goes wrong on the leader or the network throws
 * {@link UnavailableException}. One thread reads, and any thread may cancel.
 */
final class RemoteRaftSnapshot {
  private static final int CHUNK_BYTES = 1 << 20;

  private final PeerCaller caller;
  private final Duration timeout;
  private final String node;
  private final long readerId;
  private @Nullable CompletableFuture<Message> currentCall;
  private boolean isCanceled;

  /** {@code uri} has the form {@code remote://NODE:PORT/READER_ID}. */
  RemoteRaftSnapshot(PeerCaller caller, String uri, Duration timeout) {
    this.caller = caller;
    this.timeout = timeout;
    URI parsedUri = URI.create(uri);
    node = parsedUri.getAuthority().substring(0, parsedUri.getAuthority().lastIndexOf(':'));
    Names.checkName("node name", node);
    readerId = Long.parseLong(parsedUri.getPath().substring(1));
  }

  String getNode() {
    return node;
  }

  LocalSnapshotPbMeta readListing() {
    try {
      return LocalSnapshotPbMeta.parseFrom(
          readChunk(Snapshot.JRAFT_SNAPSHOT_META_FILE, 0).getData());
    } catch (InvalidProtocolBufferException e) {
      throw new UnavailableException("node " + node + " sent a malformed list of files", e);
    }
  }

  /** Writes the file {@code name}, from {@code startOffset} to its end, to {@code output}. */
  void copyFile(String name, long startOffset, OutputStream output) throws IOException {
    long offset = startOffset;
    GetFileResponse chunk;
    do {
      chunk = readChunk(name, offset);
      chunk.getData().writeTo(output);
      offset += chunk.getData().size();
    } while (!chunk.getEof());
  }

  /** Fails the current read and all later ones. */
  synchronized void cancelReads() {
    isCanceled = true;
    if (currentCall != null) {
      currentCall.completeExceptionally(createCancellation());
    }
  }

  private GetFileResponse readChunk(String name, long offset) {
    Message response =
        Futures.awaitResult(
            startCall(
                GetFileRequest.newBuilder()
                    .setReaderId(readerId)
                    .setFilename(name)
                    .setOffset(offset)
                    .setCount(CHUNK_BYTES)
                    .setReadPartly(true)
                    .build()));
    if (response instanceof GetFileResponse chunk && chunk.getErrorResponse().getErrorCode() == 0) {
      return chunk;
    }
    throw new UnavailableException(
        "node %s cannot send %s: %s"
            .formatted(
                node, name, TextFormat.printer().emittingSingleLine(true).printToString(response)));
  }

  private synchronized CompletableFuture<Message> startCall(GetFileRequest request) {
    if (isCanceled) {
      throw createCancellation();
    }
    currentCall = caller.callPeer(node, request, timeout).copy();
    return currentCall;
  }

  private UnavailableException createCancellation() {
    return new UnavailableException("the download from node " + node + " was canceled");
  }
}

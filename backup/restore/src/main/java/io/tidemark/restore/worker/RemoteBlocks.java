package io.tidemark.restore.worker;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.UnavailableException;
import io.tidemark.archive.format.BlockCompression;
import io.tidemark.restore.proto.ReadPageRequest;
import io.tidemark.restore.proto.ReadPageResponse;
import io.tidemark.restore.proto.RestoreWorkerGrpc;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.rpc.RpcErrors;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Reads key ranges from another worker, one page ahead of the consumer. Not thread-safe. */
final class RemoteBlocks extends AbstractIterator<byte[]> {
  private static final Duration PAGE_TIMEOUT = Duration.ofMinutes(1);

  private final Channel channel;
  private final ReadPageRequest firstRequest;
  private final KeyRanges ranges;
  private Iterator<ByteString> blocks = Collections.emptyIterator();
  private Key nextStartKey = Key.MINIMUM;
  private @Nullable Future<ReadPageResponse> nextPage;

  RemoteBlocks(Channel channel, ReadPageRequest firstRequest) {
    this.channel = channel;
    this.firstRequest = firstRequest;
    this.ranges = KeyRanges.fromMessages(firstRequest.getRangesList());
    this.nextPage = requestPage();
  }

  private Future<ReadPageResponse> requestPage() {
    KeyRanges remainingRanges = ranges.intersect(new KeyRange(nextStartKey, Key.MAXIMUM));
    var request = firstRequest.toBuilder().clearRanges().addAllRanges(remainingRanges.toMessages());
    return RestoreWorkerGrpc.newFutureStub(channel)
        .withDeadlineAfter(PAGE_TIMEOUT)
        .readPage(request.build());
  }

  /** Repeats the request once, because the channel fails its calls when it changes its path. */
  private ReadPageResponse awaitPage(Future<ReadPageResponse> pendingPage) {
    try {
      return RpcErrors.call(() -> Futures.awaitResult(pendingPage));
    } catch (UnavailableException _) {
      return RpcErrors.call(() -> Futures.awaitResult(requestPage()));
    }
  }

  @Override
  protected byte @Nullable [] computeNext() {
    while (!blocks.hasNext()) {
      Future<ReadPageResponse> pendingPage = nextPage;
      if (pendingPage == null) {
        return endOfData();
      }
      ReadPageResponse page = awaitPage(pendingPage);
      nextStartKey = Key.of(page.getNextStartKey());
      nextPage = page.hasNextStartKey() ? requestPage() : null;
      blocks = page.getBlocksList().iterator();
    }
    return BlockCompression.decompressBlock(ByteBuffer.wrap(blocks.next().toByteArray()));
  }
}

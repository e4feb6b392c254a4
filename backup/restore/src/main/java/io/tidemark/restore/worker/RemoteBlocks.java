package io.tidemark.restore.worker;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.archive.format.BlockCompression;
import io.tidemark.restore.proto.ReadPageRequest;
import io.tidemark.restore.proto.ReadPageResponse;
import io.tidemark.restore.proto.RestoreWorkerGrpc;
import io.tidemark.runtime.concurrent.Futures;
import io.tidemark.runtime.rpc.RpcErrors;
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
  private @Nullable Future<ReadPageResponse> nextPage;

  RemoteBlocks(Channel channel, ReadPageRequest firstRequest) {
    this.channel = channel;
    this.firstRequest = firstRequest;
    this.ranges = KeyRanges.fromMessages(firstRequest.getRangesList());
    this.nextPage = requestPage(Key.MINIMUM);
  }

  private Future<ReadPageResponse> requestPage(Key startKey) {
    KeyRanges remainingRanges = ranges.intersect(new KeyRange(startKey, Key.MAXIMUM));
    var request = firstRequest.toBuilder().clearRanges().addAllRanges(remainingRanges.toMessages());
    return RestoreWorkerGrpc.newFutureStub(channel)
        .withDeadlineAfter(PAGE_TIMEOUT)
        .readPage(request.build());
  }

  @Override
  protected byte @Nullable [] computeNext() {
    while (!blocks.hasNext()) {
      Future<ReadPageResponse> pendingPage = nextPage;
      if (pendingPage == null) {
        return endOfData();
      }
      ReadPageResponse page = RpcErrors.call(() -> Futures.awaitResult(pendingPage));
      nextPage = page.hasNextStartKey() ? requestPage(Key.of(page.getNextStartKey())) : null;
      blocks = page.getBlocksList().iterator();
    }
    return BlockCompression.decompressBlock(blocks.next().toByteArray());
  }
}

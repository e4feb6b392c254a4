package io.tidemark.node.feed;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.api.feed.ChangeFeed;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.Watermark;
import io.tidemark.feedcontract.ChangeFeedContract;
import io.tidemark.node.InProcessCluster;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class StoreFeedTest extends ChangeFeedContract {

  @RegisterExtension
  static final InProcessCluster cluster =
      new InProcessCluster(Map.of("client.lock_ttl", "30s", "store.batch_interval", "5ms"));

  StoreFeedTest() {
    super(new ClusterHarness(cluster));
  }

  @Test
  void contractRejectsFeedThatIgnoresLocks() {
    assertContractFails(watermark -> copyWatermark(watermark, List.of(), watermark.predecessors()));
  }

  @Test
  void contractRejectsFeedThatOmitsPredecessors() {
    assertContractFails(
        watermark -> copyWatermark(watermark, watermark.lockedRegions(), List.of()));
  }

  private static void assertContractFails(UnaryOperator<Watermark> defect) {
    var harness =
        new ClusterHarness(cluster) {
          @Override
          public List<ChangeFeed> listFeeds() {
            return super.listFeeds().stream().map(feed -> injectDefect(feed, defect)).toList();
          }
        };
    var contract = new ChangeFeedContract(harness) {};

    assertThatThrownBy(contract::keepsEveryWatermarkTrueUnderWritesAndTopologyChanges)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("writes missed by the watermark");
  }

  private static ChangeFeed injectDefect(ChangeFeed feed, UnaryOperator<Watermark> defect) {
    return Reflection.newProxy(
        ChangeFeed.class,
        (_, method, arguments) -> {
          try {
            Object result = method.invoke(feed, arguments);
            return result instanceof Watermark watermark ? defect.apply(watermark) : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  private static Watermark copyWatermark(
      Watermark watermark, List<RegionWatermark> lockedRegions, List<Predecessor> predecessors) {
    return new Watermark(
        watermark.group(),
        watermark.offset(),
        watermark.closedTs(),
        watermark.retentionTs(),
        watermark.regions(),
        lockedRegions,
        predecessors,
        watermark.releasedRegions());
  }
}

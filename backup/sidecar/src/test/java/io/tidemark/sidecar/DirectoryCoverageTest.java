package io.tidemark.sidecar;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.KeyRanges;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.source.Shard;
import io.tidemark.api.source.ShardDirectory;
import io.tidemark.coverage.Advancer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DirectoryCoverageTest {
  private static final long START_TS = 100;
  private static final long END_TS = 200;

  /** Reports of any times arrive in any order, and some never do. */
  @Test
  void provesNoTimeAtWhichAShardHasUnreportedWrites() {
    for (int seed = 0; seed < 500; seed++) {
      var random = new Random(seed);
      List<Shard> shards =
          IntStream.rangeClosed(1, 4).mapToObj(number -> createShard(number, random)).toList();
      IncarnationId incarnation = IncarnationId.generate();
      var advancer = new Advancer(incarnation, KeyRanges.ALL, START_TS);
      Map<Shard, Long> reportedTimes = new HashMap<>();
      for (int sequence = 0; sequence < 60; sequence++) {
        boolean isFinal = sequence >= 55;
        long closedTs = isFinal ? END_TS : random.nextLong(START_TS, END_TS);
        int index = isFinal ? sequence - 55 : random.nextInt(shards.size() + 1);
        StreamFlush stream;
        if (index == shards.size()) {
          stream =
              new StreamFlush(
                  0, DirectoryCoverage.createWatermark(readDirectory(shards, closedTs), START_TS));
        } else if (closedTs >= shards.get(index).addedTs()) {
          Shard shard = shards.get(index);
          long shardTs = Math.min(closedTs, shard.removedTs().orElse(END_TS));
          reportedTimes.merge(shard, shardTs, Math::max);
          stream =
              new StreamFlush(
                  0,
                  new Watermark(shard.group(), shardTs, shardTs, 0, RegionSet.of(shard.range())));
        } else {
          continue;
        }
        advancer.mergeReport(new FlushReport(incarnation, "node", 1, sequence, List.of(stream)));

        long provenTs = advancer.findMinimumTs().orElse(START_TS);
        for (Shard shard : shards) {
          long neededTs = Math.min(provenTs, shard.removedTs().orElse(END_TS));
          if (neededTs > START_TS && neededTs >= shard.addedTs()) {
            assertThat(reportedTimes.getOrDefault(shard, 0L))
                .as("seed %d, %s", seed, shard)
                .isGreaterThanOrEqualTo(neededTs);
          }
        }
      }
      assertThat(advancer.findMinimumTs()).as("seed %d", seed).hasValue(END_TS);
    }
  }

  private static Shard createShard(int number, Random random) {
    long addedTs = random.nextLong(50, END_TS - 1);
    return new Shard(
        new GroupId(number),
        KeyRange.ofPrefix(Key.ofUtf8("shard-" + number)),
        addedTs,
        random.nextBoolean()
            ? OptionalLong.of(random.nextLong(addedTs, END_TS))
            : OptionalLong.empty());
  }

  private static ShardDirectory readDirectory(List<Shard> shards, long closedTs) {
    return new ShardDirectory(
        closedTs, shards.stream().filter(shard -> shard.addedTs() <= closedTs).toList());
  }
}

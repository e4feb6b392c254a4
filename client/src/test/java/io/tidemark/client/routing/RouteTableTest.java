package io.tidemark.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Route;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteTableTest {
  private static final int KEY_COUNT = 256;

  @Test
  void agreesWithArrayModel() {
    var random = new Random(1);
    var table = new RouteTable();
    GroupId[] expectedGroups = new GroupId[KEY_COUNT];
    for (int step = 0; step < 500; step++) {
      int start = random.nextInt(KEY_COUNT);
      int end = Math.min(KEY_COUNT, start + 1 + random.nextInt(20));
      var group = new GroupId(random.nextInt(5));
      table.putRoute(new Route(new KeyRange(createKey(start), createKey(end)), group));
      Arrays.fill(expectedGroups, start, end, group);

      assertThat(IntStream.range(0, KEY_COUNT))
          .map(index -> table.findGroup(createKey(index)).orElse(null))
          .isEqualTo(Arrays.asList(expectedGroups));
    }
  }

  private static Key createKey(int index) {
    return index == KEY_COUNT ? Key.MAXIMUM : Key.wrap(new byte[] {(byte) index});
  }
}

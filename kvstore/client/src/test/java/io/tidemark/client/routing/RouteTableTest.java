package io.tidemark.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Shorts;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Route;
import io.tidemark.protocol.RoutePages;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RouteTableTest {
  private static final int KEY_COUNT = 2048;

  @Test
  void agreesWithArrayModel() {
    var random = new Random(1);
    var table = new RouteTable();
    GroupId[] expectedGroups = new GroupId[KEY_COUNT];
    for (int step = 0; step < 500; step++) {
      List<Route> routes = new ArrayList<>();
      int maxLength = random.nextInt(10) == 0 ? 400 : 3;
      int start = Math.max(0, random.nextInt(-100, KEY_COUNT));
      for (int count = random.nextInt(200); count > 0 && start < KEY_COUNT; count--) {
        int end = Math.min(KEY_COUNT, start + 1 + random.nextInt(maxLength));
        var group = new GroupId(random.nextInt(5));
        routes.add(new Route(new KeyRange(createKey(start), createKey(end)), group));
        Arrays.fill(expectedGroups, start, end, group);
        start = end + random.nextInt(4) / 3;
      }
      assertThat(RoutePages.decodePage(RoutePages.encodePage(routes))).isEqualTo(routes);
      table.putRoutes(routes);

      assertThat(IntStream.range(0, KEY_COUNT))
          .map(index -> table.findGroup(createKey(index)).orElse(null))
          .isEqualTo(Arrays.asList(expectedGroups));
    }
  }

  private static Key createKey(int index) {
    return switch (index) {
      case 0 -> Key.MINIMUM;
      case KEY_COUNT -> Key.MAXIMUM;
      default -> Key.wrap(Shorts.toByteArray((short) index));
    };
  }
}

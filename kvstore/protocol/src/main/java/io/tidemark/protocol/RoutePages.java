package io.tidemark.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tidemark.api.GroupId;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.Route;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.proto.RoutePage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The serialized form of a {@link RoutePage}. */
public final class RoutePages {
  private RoutePages() {}

  /** Encodes {@code routes}, which compress best in key order. */
  public static ByteString encodePage(List<Route> routes) {
    var page = RoutePage.newBuilder();
    ByteString.Output suffixes = ByteString.newOutput();
    byte[] previous = {};
    for (Route route : routes) {
      page.addGroups(route.group().value());
      for (Key bound : List.of(route.range().startKey(), route.range().endKey())) {
        byte[] bytes = bound.getBytes();
        int mismatchIndex = Arrays.mismatch(previous, bytes);
        int prefixLength = mismatchIndex < 0 ? bytes.length : mismatchIndex;
        page.addPrefixLengths(prefixLength).addSuffixLengths(bytes.length - prefixLength);
        suffixes.write(bytes, prefixLength, bytes.length - prefixLength);
        previous = bytes;
      }
    }
    return page.setSuffixes(suffixes.toByteString()).build().toByteString();
  }

  public static List<Route> decodePage(ByteString encodedPage) {
    RoutePage page;
    try {
      page = RoutePage.parseFrom(encodedPage);
    } catch (InvalidProtocolBufferException e) {
      throw new TidemarkException("a route page is malformed: " + e.getMessage(), e);
    }
    List<Route> routes = new ArrayList<>(page.getGroupsCount());
    byte[] suffixes = page.getSuffixes().toByteArray();
    int suffixOffset = 0;
    Key previous = Key.MINIMUM;
    for (int index = 0; index < page.getPrefixLengthsCount(); index++) {
      int prefixLength = page.getPrefixLengths(index);
      int suffixLength = page.getSuffixLengths(index);
      byte[] bytes = Arrays.copyOf(previous.getBytes(), prefixLength + suffixLength);
      System.arraycopy(suffixes, suffixOffset, bytes, prefixLength, suffixLength);
      suffixOffset += suffixLength;
      Key bound = Key.wrap(bytes);
      if (index % 2 == 1) {
        routes.add(
            new Route(KeyRange.ofBounds(previous, bound), new GroupId(page.getGroups(index / 2))));
      }
      previous = bound;
    }
    return routes;
  }
}

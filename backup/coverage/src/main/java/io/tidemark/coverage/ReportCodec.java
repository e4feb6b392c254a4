package io.tidemark.coverage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tidemark.api.GroupId;
import io.tidemark.api.IncarnationId;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Key;
import io.tidemark.api.KeyRange;
import io.tidemark.api.RegionSet;
import io.tidemark.api.feed.Dependency;
import io.tidemark.api.feed.DependencyCheck;
import io.tidemark.api.feed.FinalWatermark;
import io.tidemark.api.feed.FlushReport;
import io.tidemark.api.feed.Lineage;
import io.tidemark.api.feed.OffsetRange;
import io.tidemark.api.feed.Predecessor;
import io.tidemark.api.feed.RegionWatermark;
import io.tidemark.api.feed.StreamFlush;
import io.tidemark.api.feed.Watermark;
import io.tidemark.api.proto.FlushReportMessage;
import io.tidemark.api.proto.StreamFlushMessage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a flush report either whole, listing every region, or as a delta from an earlier report
 * of the same run. Decoding always yields the whole report, so the advancer cannot tell the two
 * apart.
 */
public final class ReportCodec {
  private ReportCodec() {}

  /** Encodes {@code report} as a delta from {@code parent}, or whole if {@code parent} is null. */
  public static FlushReportMessage encodeReport(FlushReport report, @Nullable FlushReport parent) {
    var message =
        FlushReportMessage.newBuilder()
            .setIncarnation(report.incarnation().value())
            .setNode(report.node())
            .setRunId(report.runId())
            .setSequence(report.sequence());
    if (parent != null) {
      checkArgument(
          parent.runId() == report.runId(),
          "parent is from run %s, report from run %s",
          parent.runId(),
          report.runId());
      message.setParentSequence(parent.sequence());
    }
    for (StreamFlush stream : report.streams()) {
      message.addStreams(encodeStream(stream, getBaseWatermark(parent, stream.getGroup())));
    }
    return message.build();
  }

  /** Returns whether {@code message} is whole or is a delta from exactly {@code parent}. */
  public static boolean canDecode(FlushReportMessage message, @Nullable FlushReport parent) {
    return !message.hasParentSequence()
        || (parent != null
            && parent.runId() == message.getRunId()
            && parent.sequence() == message.getParentSequence()
            && parent.incarnation().value().equals(message.getIncarnation()));
  }

  /**
   * Decodes {@code message}. A whole report ignores {@code parent}.
   *
   * @throws InvalidInputException if the message is malformed or names another parent
   */
  public static FlushReport decodeReport(FlushReportMessage message, @Nullable FlushReport parent) {
    try {
      checkArgument(
          canDecode(message, parent), "parent %s is missing", message.getParentSequence());
      FlushReport base = message.hasParentSequence() ? parent : null;
      List<StreamFlush> streams = new ArrayList<>();
      for (StreamFlushMessage stream : message.getStreamsList()) {
        streams.add(decodeStream(stream, getBaseWatermark(base, new GroupId(stream.getGroup()))));
      }
      return new FlushReport(
          new IncarnationId(message.getIncarnation()),
          message.getNode(),
          message.getRunId(),
          message.getSequence(),
          streams);
    } catch (IllegalArgumentException e) {
      throw new InvalidInputException(
          "cannot decode report %d of node '%s': %s"
              .formatted(message.getSequence(), message.getNode(), e.getMessage()),
          e);
    }
  }

  private static Watermark getBaseWatermark(@Nullable FlushReport parent, GroupId group) {
    if (parent != null) {
      for (StreamFlush stream : parent.streams()) {
        if (stream.getGroup().equals(group)) {
          return stream.watermark();
        }
      }
    }
    return new Watermark(group, 0, 0, 0, RegionSet.EMPTY);
  }

  private static StreamFlushMessage encodeStream(StreamFlush stream, Watermark base) {
    Watermark watermark = stream.watermark();
    RegionSet.Difference regions = watermark.regions().diffFrom(base.regions());
    return StreamFlushMessage.newBuilder()
        .setGroup(watermark.group().value())
        .setFirstOffset(stream.firstOffset())
        .setOffset(watermark.offset())
        .setClosedTs(watermark.closedTs())
        .setRetentionTs(watermark.retentionTs())
        .setLineage(watermark.lineage().toMessage())
        .setRejoinTs(watermark.dependencyCheck().rejoinTs())
        .setFirstOmittedTs(watermark.dependencyCheck().firstOmittedTs())
        .setLastOmittedTs(watermark.dependencyCheck().lastOmittedTs())
        .addAllRemovedDependencies(
            Lists.transform(listRemovedDependencies(base, watermark), Dependency::toMessage))
        .addAllAddedDependencies(
            Lists.transform(
                subtract(watermark.dependencies(), base.dependencies()), Dependency::toMessage))
        .addAllRemovedRegionBounds(encodeBounds(regions.removed()))
        .addAllAddedRegionBounds(encodeBounds(regions.added()))
        .addAllLockedRegions(Lists.transform(watermark.lockedRegions(), RegionWatermark::toMessage))
        .addAllRemovedPredecessors(
            Lists.transform(
                subtract(base.predecessors(), watermark.predecessors()), Predecessor::toMessage))
        .addAllAddedPredecessors(
            Lists.transform(
                subtract(watermark.predecessors(), base.predecessors()), Predecessor::toMessage))
        .addAllRemovedReleasedRegions(
            Lists.transform(
                subtract(base.releasedRegions(), watermark.releasedRegions()),
                FinalWatermark::toMessage))
        .addAllAddedReleasedRegions(
            Lists.transform(
                subtract(watermark.releasedRegions(), base.releasedRegions()),
                FinalWatermark::toMessage))
        .build();
  }

  private static StreamFlush decodeStream(StreamFlushMessage message, Watermark base) {
    var offsets = new OffsetRange(message.getFirstOffset(), message.getOffset());
    var regions =
        new RegionSet.Difference(
            decodeBounds(message.getRemovedRegionBoundsList()),
            decodeBounds(message.getAddedRegionBoundsList()));
    return new StreamFlush(
        offsets.first(),
        new Watermark(
            base.group(),
            offsets.last(),
            message.getClosedTs(),
            message.getRetentionTs(),
            base.regions().apply(regions),
            Lists.transform(message.getLockedRegionsList(), RegionWatermark::fromMessage),
            applyDifference(
                base.predecessors(),
                Lists.transform(message.getRemovedPredecessorsList(), Predecessor::fromMessage),
                Lists.transform(message.getAddedPredecessorsList(), Predecessor::fromMessage)),
            applyDifference(
                base.releasedRegions(),
                Lists.transform(
                    message.getRemovedReleasedRegionsList(), FinalWatermark::fromMessage),
                Lists.transform(
                    message.getAddedReleasedRegionsList(), FinalWatermark::fromMessage)),
            Lineage.fromMessage(message.getLineage()),
            decodeDependencies(message, base),
            new DependencyCheck(
                message.getRejoinTs(), message.getFirstOmittedTs(), message.getLastOmittedTs())));
  }

  private static List<Dependency> listRemovedDependencies(Watermark base, Watermark watermark) {
    var epochs = new HashSet<>(Lists.transform(watermark.dependencies(), Dependency::epoch));
    return base.dependencies().stream()
        .filter(dependency -> !epochs.contains(dependency.epoch()))
        .toList();
  }

  private static List<Dependency> decodeDependencies(StreamFlushMessage message, Watermark base) {
    if (message.getRemovedDependenciesCount() == 0 && message.getAddedDependenciesCount() == 0) {
      return base.dependencies();
    }
    Map<Dependency.GroupEpoch, Dependency> dependencies = new LinkedHashMap<>();
    base.dependencies().forEach(dependency -> dependencies.put(dependency.epoch(), dependency));
    Lists.transform(message.getRemovedDependenciesList(), Dependency::fromMessage)
        .forEach(dependency -> dependencies.remove(dependency.epoch()));
    Lists.transform(message.getAddedDependenciesList(), Dependency::fromMessage)
        .forEach(dependency -> dependencies.put(dependency.epoch(), dependency));
    return List.copyOf(dependencies.values());
  }

  private static List<ByteString> encodeBounds(List<KeyRange> regions) {
    List<ByteString> bounds = new ArrayList<>(2 * regions.size());
    for (KeyRange region : regions) {
      bounds.add(region.startKey().toByteString());
      bounds.add(region.endKey().toByteString());
    }
    return bounds;
  }

  private static List<KeyRange> decodeBounds(List<ByteString> bounds) {
    checkArgument(bounds.size() % 2 == 0, "odd number of region bounds: %s", bounds.size());
    List<KeyRange> regions = new ArrayList<>(bounds.size() / 2);
    for (int index = 0; index < bounds.size(); index += 2) {
      regions.add(KeyRange.ofBounds(Key.of(bounds.get(index)), Key.of(bounds.get(index + 1))));
    }
    return regions;
  }

  private static <T> List<T> applyDifference(List<T> elements, List<T> removed, List<T> added) {
    if (removed.isEmpty() && added.isEmpty()) {
      return elements;
    }
    List<T> result = subtract(elements, removed);
    result.addAll(added);
    return result;
  }

  private static <T> List<T> subtract(List<T> minuend, List<T> subtrahend) {
    List<T> result = new ArrayList<>(minuend);
    if (!subtrahend.isEmpty()) {
      result.removeAll(new HashSet<>(subtrahend));
    }
    return result;
  }
}

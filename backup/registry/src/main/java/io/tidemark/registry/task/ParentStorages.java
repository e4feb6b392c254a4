package io.tidemark.registry.task;

import com.google.common.collect.Maps;
import io.tidemark.api.IncarnationId;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The storages in which a cluster that takes over a task names itself the successor.
 *
 * @param urls in the order of the task's destinations, and last a copy that is read
 * @param otherParents the incarnation at each URL that is another destination than the restored one
 */
public record ParentStorages(List<String> urls, Map<String, IncarnationId> otherParents) {
  public static final ParentStorages NONE = new ParentStorages(List.of(), Map.of());

  public static ParentStorages of(String url) {
    return new ParentStorages(List.of(url), Map.of());
  }

  public List<String> listOtherUrls() {
    return urls.stream().filter(otherParents::containsKey).toList();
  }

  /** Returns the ID that the successor record at {@code url} names. */
  public IncarnationId deriveChildId(String url, IncarnationId firstChild) {
    IncarnationId parent = otherParents.get(url);
    return parent == null ? firstChild : OtherChild.deriveId(firstChild, parent);
  }

  /**
   * Returns the settings of {@code firstChild} and of each other child, for a check of the limits.
   */
  public List<TaskSpec> createSpecs(TaskSpec firstChild) {
    return Stream.concat(
            Stream.of(firstChild),
            listOtherUrls().stream()
                .map(
                    url ->
                        firstChild.createDestination(
                            deriveChildId(url, firstChild.incarnation()),
                            url,
                            firstChild.startTs())))
        .toList();
  }

  public ParentStorages retainUrls(Predicate<String> isRetained) {
    return new ParentStorages(
        urls.stream().filter(isRetained).toList(),
        Map.copyOf(Maps.filterKeys(otherParents, isRetained::test)));
  }
}

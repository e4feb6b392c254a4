package io.tidemark.storage.file;

import static java.util.Comparator.comparingInt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.storage.ConditionalWriteProbe;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectSummary;
import io.tidemark.storage.StorageAccessException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConditionalWriteProbeTest {
  private final ObjectStore files;

  ConditionalWriteProbeTest(@TempDir Path directory) {
    files = new FileObjectStore(directory);
  }

  @Test
  void needsNoPermissionToDelete() {
    ConditionalWriteProbe.checkStorage(denyMethod("deleteObjects"), "task/");
    assertThat(files.listObjects("task/")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"createObject", "replaceObject", "getObject", "listObjects"})
  void reportsMissingPermission(String methodName) {
    assertThatThrownBy(() -> ConditionalWriteProbe.checkStorage(denyMethod(methodName), "task/"))
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContaining(methodName);
    assertThat(files.listObjects("")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"createObject, If-None-Match", "replaceObject, If-Match"})
  void refusesStorageThatIgnoresCondition(String methodName, String header) {
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (!method.getName().equals(methodName)) {
                return method.invoke(files, arguments);
              }
              files.deleteObjects(List.of((String) arguments[0]));
              return files.createObject((String) arguments[0], (byte[]) arguments[1]);
            });
    assertThatThrownBy(() -> ConditionalWriteProbe.checkStorage(store, "task/"))
        .hasMessageContainingAll("does not enforce conditional writes", header);
  }

  @ParameterizedTest
  @ValueSource(strings = {"reversed", "by-creation", "ignored-start", "inclusive-start"})
  void refusesStorageThatListsOutOfOrder(String defect) {
    List<String> createdNames = new ArrayList<>();
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (_, method, arguments) -> {
              if (method.getName().equals("createObject")) {
                createdNames.add((String) arguments[0]);
              }
              if (!method.getName().equals("listObjects")) {
                return method.invoke(files, arguments);
              }
              String startAfter = arguments.length > 1 ? (String) arguments[1] : "";
              Stream<ObjectSummary> objects = files.listObjects("task/", startAfter);
              return switch (defect) {
                case "reversed" -> objects.toList().reversed().stream();
                case "by-creation" ->
                    objects.sorted(comparingInt(object -> createdNames.indexOf(object.name())));
                case "ignored-start" -> files.listObjects("task/");
                default ->
                    files
                        .listObjects("task/")
                        .filter(object -> object.name().compareTo(startAfter) >= 0);
              };
            });

    assertThatThrownBy(() -> ConditionalWriteProbe.checkStorage(store, "task/"))
        .isInstanceOf(StorageAccessException.class)
        .hasMessageContaining("does not list objects in name order");
    assertThat(files.listObjects("")).isEmpty();
  }

  private ObjectStore denyMethod(String methodName) {
    return Reflection.newProxy(
        ObjectStore.class,
        (_, method, arguments) -> {
          if (method.getName().equals(methodName)) {
            throw new StorageAccessException(methodName + " is denied", null);
          }
          return method.invoke(files, arguments);
        });
  }
}

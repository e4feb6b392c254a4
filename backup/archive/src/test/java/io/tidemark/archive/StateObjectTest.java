package io.tidemark.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tidemark.api.UnavailableException;
import io.tidemark.runtime.concurrent.RetryPolicy;
import io.tidemark.storage.ObjectStore;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.WriteResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateObjectTest {
  private static final RetryPolicy TWO_ATTEMPTS =
      RetryPolicy.ofFixedDelay(Duration.ZERO).withMaxAttempts(2);
  private static final WriteResult TIMEOUT = new WriteResult.Unknown(new IOException("timeout"));

  /** Each element handles one replacement of {@code faulty}. */
  private final Queue<WriteSender> faults = new ArrayDeque<>();

  private final StateObject<String> direct;
  private final StateObject<String> faulty;

  StateObjectTest(@TempDir Path directory) {
    ObjectStore files = ObjectStores.open("file://" + directory);
    direct = openObject(files);
    faulty =
        openObject(
            Reflection.newProxy(
                ObjectStore.class,
                (_, method, arguments) ->
                    method.getName().equals("replaceObject") && !faults.isEmpty()
                        ? faults
                            .remove()
                            .sendWrite(
                                () ->
                                    files.replaceObject(
                                        (String) arguments[0],
                                        (byte[]) arguments[1],
                                        (String) arguments[2]))
                        : method.invoke(files, arguments)));
    addLetter(direct, "a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void writeThatLandsUnacknowledgedIsNotRepeated(boolean timesOut) {
    faults.add(
        write -> {
          var _ = write.get();
          addLetter(direct, "c");
          return timesOut ? TIMEOUT : new WriteResult.Rejected();
        });

    addLetter(faulty, "b");

    assertThat(direct.readValue()).hasValue("abc");
  }

  @Test
  void rejectedWriteIsDecidedAgainFromTheConcurrentValue() {
    faults.add(
        write -> {
          addLetter(direct, "c");
          return write.get();
        });

    addLetter(faulty, "b");

    assertThat(direct.readValue()).hasValue("acb");
  }

  @Test
  void delayedWritesAreReportedAsUnknownAndCannotUndoALaterUpdate() {
    List<Supplier<WriteResult>> delayedWrites = new ArrayList<>();
    WriteSender delay =
        write -> {
          delayedWrites.add(write);
          return TIMEOUT;
        };
    faults.addAll(List.of(delay, delay));
    assertThatThrownBy(() -> addLetter(faulty, "b"))
        .isInstanceOf(UnavailableException.class)
        .hasMessageContaining("unknown outcome");

    addLetter(direct, "c");

    assertThat(delayedWrites)
        .map(Supplier::get)
        .containsExactly(new WriteResult.Rejected(), new WriteResult.Rejected());
    assertThat(direct.readValue()).hasValue("ac");
  }

  @Test
  void creationNeverReplacesAnObject() {
    assertThatThrownBy(() -> direct.writeVersion("b", Optional.empty()))
        .isInstanceOf(UnavailableException.class);

    assertThat(direct.readValue()).hasValue("a");
  }

  private static void addLetter(StateObject<String> object, String letter) {
    object.updateValue(
        TWO_ATTEMPTS,
        stored ->
            stored
                .map(text -> text.contains(letter) ? text : text + letter)
                .or(() -> Optional.of(letter)));
  }

  private static StateObject<String> openObject(ObjectStore store) {
    return new StateObject<>(
        store,
        "state",
        stored -> new String(stored.content(), UTF_8),
        text -> text.getBytes(UTF_8));
  }
}

package io.tidemark.archive.checkpoint;

import static io.tidemark.archive.checkpoint.CheckpointFixtures.OWNER;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.applyTransitions;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.createClaim;
import static io.tidemark.archive.checkpoint.CheckpointFixtures.createPublish;
import static io.tidemark.archive.checkpoint.CheckpointState.FAILED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.common.io.Resources;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.TidemarkException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class CheckpointCodecTest {
  private final Checkpoint published =
      applyTransitions(createClaim(OWNER), createPublish(OWNER, 200));

  @Test
  void decodesWhatItEncodes() {
    Checkpoint failed =
        published.withLifecycle(new Lifecycle(FAILED, 3, Optional.of("disk \"ä\" is full\n")));
    for (Checkpoint checkpoint : List.of(applyTransitions(), published, failed, closeAsLost())) {
      assertThat(
              CheckpointCodec.decodeCheckpoint(
                  "name", CheckpointCodec.encodeCheckpoint(checkpoint)))
          .isEqualTo(checkpoint);
    }
  }

  @Test
  void writesTheDocumentedFields() {
    assertThat(CheckpointCodec.encodeCheckpoint(applyTransitions()))
        .asString(UTF_8)
        .contains("\"checkpoint_ts\":null,\"owner\":null,\"owner_epoch\":null");
    assertThat(CheckpointCodec.encodeCheckpoint(published))
        .asString(UTF_8)
        .contains(
            "\"format_version\":1",
            "\"incarnation\":\"first\"",
            "\"state\":\"running\",\"start_ts\":\"100\",\"checkpoint_ts\":\"200\"",
            "\"owner\":\"coordinator-1\",\"owner_epoch\":10");
  }

  @Test
  void detectsEveryFlippedBitAndEveryTruncation() {
    byte[] content = CheckpointCodec.encodeCheckpoint(published);
    for (int index = 0; index < content.length; index++) {
      assertDamaged(Arrays.copyOf(content, index));
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        byte[] flipped = content.clone();
        flipped[index] ^= (byte) (1 << bit);
        assertDamaged(flipped);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "format_version",
        "task",
        "cluster_id",
        "state",
        "start_ts",
        "owner_epoch",
        "snapshot",
        "streams"
      })
  void rejectsMissingOrNullFieldDespiteValidChecksum(String field) {
    assertDamaged(encodeModified(fields -> fields.remove(field)));
    assertDamaged(encodeModified(fields -> fields.putNull(field)));
  }

  @Test
  void distinguishesNewerFormatFromDamage() {
    byte[] content = encodeModified(fields -> fields.put("format_version", 3));

    assertThatThrownBy(() -> CheckpointCodec.decodeCheckpoint("name", content))
        .isExactlyInstanceOf(TidemarkException.class)
        .hasMessageContaining("format_version 3");
  }

  @Test
  void storesThatTheClusterWasStatedToBeLost() {
    assertThat(CheckpointCodec.encodeCheckpoint(closeAsLost()))
        .asString(UTF_8)
        .contains("\"format_version\":1", "\"state\":\"removed\"", "\"ended_by\":\"lost_cluster\"");
  }

  @Test
  void placeholderClusterMeansARebuildOnlyInACheckpointOfRelease060() {
    byte[] current = encodeModified(fields -> fields.put("cluster_id", "unknown"));
    byte[] earlier =
        encodeModified(fields -> fields.put("cluster_id", "unknown").remove("rebuilt"));

    assertThat(CheckpointCodec.decodeCheckpoint("name", current).task().isRebuilt()).isFalse();
    assertThat(CheckpointCodec.decodeCheckpoint("name", earlier).task().isRebuilt()).isTrue();
    assertThat(
            CheckpointCodec.decodeCheckpoint(
                "name", encodeModified(fields -> fields.remove("rebuilt"))))
        .isEqualTo(published);
  }

  @Test
  void readsTheFixturesOfRelease070() throws IOException {
    CheckpointMirror.Content mirror = decodeFixture("synchronous-mirror.json");
    CheckpointMirror.Content closed = decodeFixture("lost-cluster.json");

    assertThat(mirror.isSynchronous()).isTrue();
    assertThat(mirror.checkpoint().findCheckpointTs()).hasValue(471744810382786560L);
    assertThat(closed.isSynchronous()).isFalse();
    assertThat(closed.checkpoint().lifecycle().endCause()).hasValue(EndCause.LOST_CLUSTER);
  }

  @Test
  void readsAndWritesTheFixtureWithDestinations() throws IOException {
    Checkpoint checkpoint = decodeFixture("destinations.json").checkpoint();

    assertThat(checkpoint.task().destinations())
        .extracting(Destination::storageUrl)
        .containsExactly("s3://tidemark/backup", "s3://tidemark/backup/destination-2");
    assertThat(CheckpointCodec.encodeCheckpoint(checkpoint))
        .isEqualTo(
            Resources.toByteArray(Resources.getResource("fixtures/checkpoints/destinations.json")));
  }

  private static CheckpointMirror.Content decodeFixture(String name) throws IOException {
    return CheckpointCodec.decodeMirror(
        name, Resources.toByteArray(Resources.getResource("fixtures/checkpoints/" + name)));
  }

  private Checkpoint closeAsLost() {
    return CheckpointTransitions.closeCheckpoint(published, published, EndCause.LOST_CLUSTER);
  }

  private byte[] encodeModified(Consumer<ObjectNode> modification) {
    JsonMapper mapper = JsonMapper.shared();
    var fields = (ObjectNode) mapper.readTree(CheckpointCodec.encodeCheckpoint(published));
    fields.remove("checksum");
    modification.accept(fields);
    return mapper.writeValueAsBytes(
        fields.put(
            "checksum",
            "%08x"
                .formatted(Hashing.crc32c().hashBytes(mapper.writeValueAsBytes(fields)).asInt())));
  }

  private static void assertDamaged(byte[] content) {
    assertThatThrownBy(
            () -> CheckpointCodec.decodeCheckpoint("name", content),
            "%s",
            new String(content, UTF_8))
        .isInstanceOf(DamagedBackupException.class);
  }
}

package io.tidemark.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import io.tidemark.storage.StorageUrl;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StorageUrlTest {
  @Test
  void normalizesPrefixesAndDirectories() {
    assertThat(StorageUrl.parse("s3://backups"))
        .isEqualTo(new StorageUrl.Bucket("s3", "backups", ""));
    assertThat(StorageUrl.parse("s3://backups/a//b/"))
        .isEqualTo(new StorageUrl.Bucket("s3", "backups", "a/b/"));
    assertThat(StorageUrl.parse("file:///mnt/a b/"))
        .isEqualTo(new StorageUrl.Directory(Path.of("/mnt/a b")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"s3://backups/prod ", "file:///mnt/a /", "file:///mnt/a\r", "s3://backups/ a"})
  void refusesStrayWhiteSpaceOnlyForNewTask(String url) {
    assertThatThrownBy(() -> StorageUrl.checkNewUrl(url))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("'" + url + "' has white space");
    assertThat(StorageUrl.parse(url)).isNotNull();
    StorageUrl.checkNewUrl("file:///mnt/a b");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "/mnt",
        "file://relative",
        "gs://backups",
        "s3://",
        "s3://backups--use1-az4--x-s3/prod",
        "s3://access-point--use1-az4--xa-s3/prod",
        "s3://backups/../a",
        "s3://id:hunter2@backups",
        "s3://backups?key=hunter2"
      })
  void refusesMalformedUrlWithoutEchoingSecrets(String url) {
    assertThatThrownBy(() -> StorageUrl.parse(url))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageNotContaining("hunter2");
  }
}

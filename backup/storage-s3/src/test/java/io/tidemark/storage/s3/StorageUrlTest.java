package io.tidemark.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tidemark.api.InvalidInputException;
import io.tidemark.storage.ObjectStores;
import io.tidemark.storage.StorageUrl;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.endpoints.S3EndpointParams;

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

  @Test
  void profileIsNoPartOfTheLocation() {
    assertThat(StorageUrl.parse("s3://backups/a?profile=eu-1"))
        .isEqualTo(StorageUrl.parse("s3://backups/a"));
    assertThatThrownBy(() -> StorageUrl.checkNewUrl("s3://backups/a ?profile=eu"))
        .hasMessageContaining("has white space");
    assertThatThrownBy(() -> ObjectStores.openWithProfile("s3://backups?profile=eu", "us"))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("'eu'", "'us'");
  }

  @Test
  void profileWithoutAnEndpointIgnoresThatOfTheEnvironment() {
    var parameters =
        S3EndpointParams.builder()
            .bucket("backups")
            .region(Region.EU_WEST_1)
            .endpoint("http://127.0.0.1:9000")
            .build();

    assertThat(
            S3Clients.createAmazonEndpointProvider()
                .resolveEndpoint(parameters)
                .join()
                .endpointUrl()
                .toUri())
        .hasHost("backups.s3.eu-west-1.amazonaws.com");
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
        "ftp://backups",
        "s3://",
        "s3://backups--use1-az4--x-s3/prod",
        "s3://access-point--use1-az4--xa-s3/prod",
        "s3://backups/../a",
        "s3://id:hunter2@backups",
        "s3://backups?profile=",
        "s3://backups?profile=eu&key=hunter2",
        "s3://id:hunter2@backups?profile=eu",
        "s3://backups?key=hunter2"
      })
  void refusesMalformedUrlWithoutEchoingSecrets(String url) {
    assertThatThrownBy(() -> StorageUrl.parse(url))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageNotContaining("hunter2");
  }
}

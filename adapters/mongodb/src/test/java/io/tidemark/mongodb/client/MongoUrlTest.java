package io.tidemark.mongodb.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCredential;
import com.mongodb.ReadPreference;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.store.ClientAdapter;
import io.tidemark.api.store.ShardedAdapter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MongoUrlTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "mongodb://user:secret@host",
        "mongodb://user:secret/x@host",
        "mongodb://user:1?secret@host",
        "mongodb://user:secret",
        "mongodb://host/?proxyPassword=secret",
        "mongodb://host/?tlsCertificateKeyFilePassword=secret",
        "mongodb://user@host/?passwordFile=secret",
        "mongodb+srv://user:secret@host/?password=secret"
      })
  void refusesASecretWithoutPrintingIt(String url) {
    assertThatThrownBy(() -> ((ShardedAdapter) ClientAdapter.loadAdapter(url)).openSource(url))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageNotContaining("secret");
  }

  @Test
  void readsThePasswordFromItsFile(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("pass+word"), "a b\n");

    MongoClientSettings settings =
        new MongoUrl("mongodb://us%40er@a:1,b:2/?readPreference=secondary&passwordFile=" + file)
            .createSettings()
            .build();

    assertThat(settings.getCredential())
        .isEqualTo(
            MongoCredential.createScramSha256Credential("us@er", "admin", "a b".toCharArray()));
    assertThat(settings.getReadPreference()).isEqualTo(ReadPreference.secondary());
    assertThatThrownBy(() -> new MongoUrl("mongodb://user@host"))
        .hasMessageContaining("passwordFile");
  }

  @Test
  void refusesAnUntestedReleaseByName() {
    assertThatThrownBy(
            () ->
                MongoErrors.checkVersion(
                    "the source", Documents.createDocument("version", "8.30.1")))
        .hasMessageContaining("the source runs MongoDB 8.30.1");
  }
}

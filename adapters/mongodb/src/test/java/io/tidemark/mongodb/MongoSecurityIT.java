package io.tidemark.mongodb;

import static io.tidemark.mongodb.TestData.runJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.mongodb.client.MongoClient;
import io.tidemark.mongodb.demo.Bank;
import io.tidemark.mongodb.demo.LocalMongo;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.KeyStore;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Backs up and restores with TLS, and with exactly the privileges that the manual lists. */
class MongoSecurityIT {
  private static final String PASSWORD = "p@ss word-of-the-test";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  /** Returns a PEM file with a self-signed certificate for 127.0.0.1 and its key. */
  private Path createCertificate(String subject) throws Exception {
    Path storeFile = Files.createTempDirectory(directory, "tls").resolve("store.p12");
    RunningBackup.runCommand(
            Splitter.on(' ')
                .splitToList(
                    "%s/bin/keytool -genkeypair -keystore %s -alias key -keyalg RSA -dname %s -ext san=ip:127.0.0.1 -ext bc=ca:true -storepass password"
                        .formatted(System.getProperty("java.home"), storeFile, subject)))
        .checkSuccess();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), "password".toCharArray());
    return Files.writeString(
        storeFile.resolveSibling("identity.pem"),
        formatPem("PRIVATE KEY", store.getKey("key", "password".toCharArray()).getEncoded())
            + formatPem("CERTIFICATE", store.getCertificate("key").getEncoded()));
  }

  private static String formatPem(String label, byte[] content) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(
            label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content), label);
  }

  private String addUser(String url, String user) {
    return url.replace("://", "://" + user + "@")
        + "&passwordFile="
        + directory.resolve("password");
  }

  /** The first user of a server can be created from 127.0.0.1 without credentials. */
  private MongoClient createRootUser(LocalMongo servers, String url) {
    createUser(servers.getClient(url), "root", "['root']");
    return servers.getClient(addUser(url, "root"));
  }

  private static void createUser(MongoClient client, String name, String roles) {
    runJson(
        client,
        "admin",
        "{createUser: '%s', pwd: '%s', roles: %s}".formatted(name, PASSWORD, roles));
  }

  private static void createBackupUser(MongoClient root) {
    runJson(
        root,
        "admin",
        """
        {createRole: "tidemarkBackup", roles: ["backup"],
         privileges: [{resource: {cluster: true}, actions: ["issueDirectShardOperations", "replSetGetConfig"]},
           {resource: {anyResource: true}, actions: ["find"]}]}""");
    createUser(root, "tidemark", "['tidemarkBackup']");
  }

  @Test
  void backsUpAndRestoresWithTheDocumentedPrivileges() throws Exception {
    Path server = createCertificate("CN=server,O=servers");
    Path client = createCertificate("CN=restorer,O=clients");
    Path authorities =
        Files.writeString(
            directory.resolve("authorities.pem"),
            Files.readString(server) + Files.readString(client));
    Path keyFile =
        Files.writeString(
            Files.createFile(
                directory.resolve("key"),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"))),
            "clusterkey");
    Files.writeString(directory.resolve("password"), PASSWORD + "\n");
    List<String> arguments =
        Splitter.on(' ')
            .splitToList(
                "--keyFile %s --tlsMode requireTLS --tlsCertificateKeyFile %s --tlsCAFile %s --tlsAllowConnectionsWithoutCertificates"
                    .formatted(keyFile, server, authorities));

    try (var servers = new LocalMongo(directory, arguments, "tlsCAFile=" + server);
        var backup = new RunningBackup(directory)) {
      servers.startShardedServers(1, 1);
      createBackupUser(createRootUser(servers, servers.getReplicaSetUrl("s0")));
      MongoClient secondShard = createRootUser(servers, servers.getReplicaSetUrl("s1"));
      MongoClient router = createRootUser(servers, servers.getRouterUrl());
      createBackupUser(router);
      servers.addShard(router, "s0");
      servers.addShard(router, "s1");
      String sourceUrl = addUser(servers.getRouterUrl(), "tidemark");

      RunningBackup.Result refused = backup.startBackup(sourceUrl);
      assertThat(refused.errors()).contains("replica set s1 refused the URL's credentials");

      createBackupUser(secondShard);
      try (var bank = new Bank(router)) {
        runJson(
            router,
            "bank",
            "{create: 'rates', timeseries: {timeField: 'time'}, expireAfterSeconds: 1500000000}");
        runJson(
            router,
            "bank",
            "{insert: 'rates', documents: [{time: {$date: '2026-01-01T00:00:00Z'}}]}");
        runJson(router, "bank", "{create: 'rich', viewOn: 'accounts', pipeline: []}");
        runJson(
            router,
            "bank",
            "{createIndexes: 'accounts', indexes: [{key: {balance: 1}, name: 'balance'}]}");
        backup.startBackup(sourceUrl).checkSuccess();
        bank.runTransfer(1, 999, 5);
      }
      long timestamp = Bank.readClusterTime(router);
      Multiset<ByteString> expected = Bank.readSnapshot(router, Bank.NAMESPACE, timestamp);
      runJson(router, "bank", "{dropDatabase: 1}");
      backup.waitForCheckpoint();
      runJson(
          router,
          "admin",
          """
          {createRole: "tidemarkRestore", roles: ["restore", "readAnyDatabase", "clusterManager"],
           privileges: [{resource: {db: "admin", collection: "tidemark_restore"}, actions: ["update", "remove"]},
                        {resource: {db: "", collection: ""}, actions: ["dropIndex"]}]}""");
      runJson(
          router,
          "$external",
          "{createUser: 'CN=restorer,O=clients', roles: [{role: 'tidemarkRestore', db: 'admin'}]}");

      backup
          .runOnStorage(
              "restore --to=%d --target=%s&authMechanism=MONGODB-X509&tlsCertificateKeyFile=%s"
                  .formatted(timestamp, servers.getRouterUrl(), client))
          .checkSuccess();

      assertThat(Bank.readSnapshot(router, Bank.NAMESPACE, Bank.readClusterTime(router)))
          .isEqualTo(expected);
      assertThatThrownBy(
              () ->
                  runJson(
                      servers.getClient(addUser(servers.getReplicaSetUrl("s0"), "tidemark")),
                      "bank",
                      "{insert: 'accounts', documents: [{}]}"))
          .hasMessageContaining("not authorized");
      assertThat(
              backup
                  .startBackup(
                      servers
                          .getReplicaSetUrl("s0")
                          .replace("://", "://root:" + PASSWORD.replace(" ", "") + "@"))
                  .errors())
          .contains("passwordFile")
          .doesNotContain("word-of");
      assertThat(
              RunningBackup.runCommand(
                      List.of(
                          "grep",
                          "-rl",
                          "word-of",
                          directory.resolve("backup").toString(),
                          directory.resolve("storage").toString()))
                  .output())
          .isEmpty();
    }
  }
}

package io.tidemark.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.launcher.LocalCluster;
import io.tidemark.launcher.plan.ClusterPlan;
import io.tidemark.launcher.plan.ProcessSpec;
import io.tidemark.launcher.process.ClusterDirectory;
import io.tidemark.launcher.process.Minio;
import io.tidemark.storage.S3Settings;
import io.tidemark.storage.s3.S3Clients;
import io.tidemark.systemtests.fixture.ClusterExtension;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/** The bucket settings of the launcher's MinIO. */
class MinioVersioningIT {
  private static final String BUCKET = "tidemark";

  @RegisterExtension
  static final ClusterExtension fixture = new ClusterExtension(options -> options.setNodeCount(1));

  /** One server stands for all, because a distributed MinIO can refuse loopback addresses. */
  @Test
  void onlyAPlanWithSeveralServersGetsVersioningWithALimit() {
    LocalCluster cluster = fixture.getCluster();
    ClusterPlan plan = new ClusterDirectory(cluster.getConfigFile().getParent()).readPlan();
    ProcessSpec server = plan.getProcess("object-store-1");
    ClusterPlan distributedPlan =
        plan.withProcess(
            new ProcessSpec(
                server.name(),
                server.role(),
                server.host(),
                server.port(),
                server.httpPort(),
                List.of(server.getAddress(), server.getAddress()),
                server.jvmOptions(),
                server.environment()));
    try (S3Client client = S3Clients.createClient(S3Settings.fromEnvironment(plan.environment()))) {
      assertThat(client.getBucketVersioning(request -> request.bucket(BUCKET)).status()).isNull();

      Minio.createBucket(distributedPlan);
      Minio.createBucket(distributedPlan);

      assertThat(client.getBucketVersioning(request -> request.bucket(BUCKET)).status())
          .isEqualTo(BucketVersioningStatus.ENABLED);
      assertThat(client.getBucketLifecycleConfiguration(request -> request.bucket(BUCKET)).rules())
          .extracting(rule -> rule.noncurrentVersionExpiration().newerNoncurrentVersions())
          .containsExactly(10, null);
    }
  }
}

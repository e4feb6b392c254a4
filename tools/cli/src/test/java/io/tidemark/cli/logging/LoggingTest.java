package io.tidemark.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LoggingTest {
  private final LoggerContext context = new LoggerContext();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "org.apache.hc.client5.http.wire",
        "software.amazon.awssdk.http.auth.aws.internal.signer.DefaultV4RequestSigner",
        "io.grpc.netty.shaded.io.grpc.netty.NettyServerHandler",
        "com.alipay.sofa.jraft.core.Replicator"
      })
  void noLevelPrintsTheTrafficOfALibraryThatHandlesSecretsOrValues(String loggerName) {
    Logging.setLibraryLevel(context, Level.TRACE);

    assertThat(context.getLogger(loggerName).getEffectiveLevel()).isEqualTo(Level.INFO);
  }

  @Test
  void levelAppliesToZooKeeperAndCanSilenceEveryLibrary() {
    Logging.setLibraryLevel(context, Level.DEBUG);
    assertThat(context.getLogger("org.apache.zookeeper.ClientCnxn").isDebugEnabled()).isTrue();

    Logging.setLibraryLevel(context, Level.OFF);
    assertThat(context.getLogger("org.apache.zookeeper.ClientCnxn").isErrorEnabled()).isFalse();
    assertThat(context.getLogger("io.grpc").isErrorEnabled()).isFalse();
  }
}

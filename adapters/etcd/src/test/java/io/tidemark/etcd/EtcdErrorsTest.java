package io.tidemark.etcd;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.grpc.Status;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.UnavailableException;
import org.junit.jupiter.api.Test;

class EtcdErrorsTest {
  @Test
  void retriesOnlyTheInvalidArgumentThatFollowsAChangeOfRoles() {
    assertThat(convertInvalidArgument("etcdserver: revision of auth store is old"))
        .isInstanceOf(UnavailableException.class);
    assertThat(convertInvalidArgument("etcdserver: user name is empty"))
        .isInstanceOf(InvalidInputException.class);
  }

  private static Exception convertInvalidArgument(String description) {
    return EtcdErrors.convertStatus(
        Status.INVALID_ARGUMENT.withDescription(description),
        HostAndPort.fromParts("127.0.0.1", 2379));
  }
}

package io.tidemark.storage.s3;

import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class S3WarmUpTest {
  @Test
  void requestsSucceedWithoutAServer() {
    assertThatNoException().isThrownBy(S3WarmUp::runRequests);
  }
}

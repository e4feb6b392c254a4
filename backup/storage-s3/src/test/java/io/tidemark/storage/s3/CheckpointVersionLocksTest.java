package io.tidemark.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.tidemark.storage.WriteResult;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ObjectLockMode;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.utils.DateUtils;

class CheckpointVersionLocksTest {
  private static final String KEY = "task/first/checkpoint.json";

  @ParameterizedTest
  @ValueSource(strings = {"2001-01-01T00:00:00Z", "2201-01-01T00:00:00Z"})
  void shortLockEndsOneDayAfterTheTimeOfStorage(Instant storageTime) {
    assertThat(collectLockEndTimes(DateUtils.formatRfc1123Date(storageTime)))
        .containsExactly(null, storageTime.plus(Duration.ofDays(1)));
  }

  @Test
  void everyVersionGetsTheDefaultLockIfTheTimeOfStorageIsUnknown() {
    assertThat(collectLockEndTimes("invalid")).containsExactly(null, null);
  }

  /** Writes two versions to storage whose responses have {@code dateHeader}. */
  private static List<Instant> collectLockEndTimes(String dateHeader) {
    var locks = new CheckpointVersionLocks();
    locks.observeRead(
        KEY, GetObjectResponse.builder().objectLockMode(ObjectLockMode.COMPLIANCE).build());
    PutObjectResponse.Builder response = PutObjectResponse.builder();
    response.sdkHttpResponse(SdkHttpResponse.builder().putHeader("Date", dateHeader).build());
    List<Instant> endTimes = new ArrayList<>();
    for (int index = 0; index < 2; index++) {
      var _ =
          locks.sendWrite(
              PutObjectRequest.builder().key(KEY).build(),
              request -> {
                endTimes.add(request.objectLockRetainUntilDate());
                locks.observeWrite(request, response.build());
                return new WriteResult.Accepted("etag");
              });
    }
    return endTimes;
  }
}

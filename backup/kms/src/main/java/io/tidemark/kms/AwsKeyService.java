package io.tidemark.kms;

import static com.google.common.base.Preconditions.checkArgument;

import io.tidemark.archive.encryption.KeyService;
import io.tidemark.archive.encryption.KeyServiceException;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.core.SdkBytes;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.kms.KmsClient;
import software.amazon.awssdk.services.kms.KmsClientBuilder;

/** AWS KMS, with the process's standard AWS credentials and the region of the key's ARN. */
public final class AwsKeyService implements KeyService {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** An alias is refused, because it can come to name another key. */
  private static final Pattern KEY_URI =
      Pattern.compile(
          "aws-kms://(?<arn>arn:aws[a-z-]*:kms:(?<region>[a-z0-9-]+):\\d{12}:key/[A-Za-z0-9-]+)");

  /** A key policy can require it, and CloudTrail records it. */
  private static final Map<String, String> ENCRYPTION_CONTEXT = Map.of("tidemark", "keyset");

  private final UnaryOperator<KmsClientBuilder> customizer;

  public AwsKeyService() {
    this(UnaryOperator.identity());
  }

  AwsKeyService(UnaryOperator<KmsClientBuilder> customizer) {
    this.customizer = customizer;
  }

  @Override
  public String getUriSyntax() {
    return "aws-kms://arn:aws:kms:REGION:ACCOUNT:key/ID";
  }

  @Override
  public boolean acceptsUri(String uri) {
    return KEY_URI.matcher(uri).matches();
  }

  @Override
  public String encryptSecret(String uri, byte[] secret) {
    SdkBytes plaintext = SdkBytes.fromByteArray(secret);
    return Base64.getEncoder()
        .encodeToString(
            callService(
                uri,
                (client, arn) ->
                    client
                        .encrypt(
                            request ->
                                request
                                    .keyId(arn)
                                    .encryptionContext(ENCRYPTION_CONTEXT)
                                    .plaintext(plaintext))
                        .ciphertextBlob()));
  }

  @Override
  public byte[] decryptSecret(String uri, String ciphertext) {
    return callService(
        uri,
        (client, arn) ->
            client
                .decrypt(
                    request ->
                        request
                            .keyId(arn)
                            .encryptionContext(ENCRYPTION_CONTEXT)
                            .ciphertextBlob(
                                SdkBytes.fromByteArray(Base64.getDecoder().decode(ciphertext))))
                .plaintext());
  }

  private byte[] callService(String uri, BiFunction<KmsClient, String, SdkBytes> call) {
    Matcher key = KEY_URI.matcher(uri);
    checkArgument(key.matches(), "uri is not accepted");
    KmsClientBuilder builder =
        KmsClient.builder()
            .region(Region.of(key.group("region")))
            .httpClientBuilder(Apache5HttpClient.builder())
            .overrideConfiguration(override -> override.apiCallTimeout(TIMEOUT));
    try (KmsClient client = customizer.apply(builder).build()) {
      SdkBytes result = call.apply(client, key.group("arn"));
      if (result == null) {
        throw new KeyServiceException(uri + " has sent an empty response");
      }
      return result.asByteArray();
    } catch (SdkException | IllegalArgumentException | IllegalStateException e) {
      // The SDK throws IllegalStateException when a credential_process fails.
      throw new KeyServiceException(uri + " failed: " + e.getMessage());
    }
  }
}

package io.tidemark.runtime.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Enums;
import io.grpc.Context;
import io.grpc.Metadata;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.List;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;

/** The authenticated identity of a peer. */
public record Caller(String name, Role role) {
  /** The caller in a cluster without TLS, where every request is permitted. */
  static final Caller ANONYMOUS = new Caller("anonymous", Role.NODE);

  static final Context.Key<Caller> CONTEXT_KEY = Context.keyWithDefault("caller", ANONYMOUS);

  private static final Metadata.Key<byte[]> ORIGIN_NAME =
      Metadata.Key.of("tidemark-origin-name-bin", Metadata.BINARY_BYTE_MARSHALLER);
  private static final Metadata.Key<String> ORIGIN_ROLE =
      Metadata.Key.of("tidemark-origin-role", Metadata.ASCII_STRING_MARSHALLER);

  /** Returns the caller of the RPC that the current thread is handling. */
  public static Caller getCurrent() {
    return CONTEXT_KEY.get();
  }

  /** Reads the name from the subject's common name, and the role from its organizational unit. */
  static Caller fromCertificate(X509Certificate certificate) throws CertificateException {
    String subject = certificate.getSubjectX500Principal().getName();
    List<String> names = listAttributes(subject, "CN");
    List<String> units = listAttributes(subject, "OU");
    List<Role> roles =
        Arrays.stream(Role.values()).filter(role -> units.contains(role.toString())).toList();
    if (names.size() != 1 || roles.size() != 1) {
      throw new CertificateException(
          "certificate subject must have one CN, and exactly one of %s as an OU: '%s'"
              .formatted(Arrays.toString(Role.values()), subject));
    }
    return new Caller(names.getFirst(), roles.getFirst());
  }

  /** Names this caller as the origin of a relayed call, whatever {@code headers} claimed. */
  void putOrigin(Metadata headers) {
    headers.discardAll(ORIGIN_NAME);
    headers.discardAll(ORIGIN_ROLE);
    headers.put(ORIGIN_NAME, name.getBytes(UTF_8));
    headers.put(ORIGIN_ROLE, role.name());
  }

  /** Returns the origin of a call that this caller has relayed. Only a server can name one. */
  Caller resolveOrigin(Metadata headers) {
    byte[] originName = headers.get(ORIGIN_NAME);
    String originRole = headers.get(ORIGIN_ROLE);
    return role != Role.NODE || originName == null || originRole == null
        ? this
        : new Caller(
            new String(originName, UTF_8),
            Enums.getIfPresent(Role.class, originRole).or(Role.READER));
  }

  /** Returns the message for refusing {@code operation} to this caller. */
  public String describeRefusal(String operation, Role requiredRole) {
    return "%s requires the role %s, but the certificate of '%s' has the role %s"
        .formatted(operation, requiredRole, name, role);
  }

  private static List<String> listAttributes(String subject, String type)
      throws CertificateException {
    try {
      return new LdapName(subject)
          .getRdns().stream()
              .filter(attribute -> attribute.getType().equals(type))
              .map(attribute -> attribute.getValue().toString())
              .toList();
    } catch (InvalidNameException e) {
      throw new CertificateException("malformed certificate subject: '" + subject + "'", e);
    }
  }
}

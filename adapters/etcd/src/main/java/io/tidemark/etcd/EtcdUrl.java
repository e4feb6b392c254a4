package io.tidemark.etcd;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.TlsChannelCredentials;
import io.tidemark.api.InvalidInputException;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The client addresses of an etcd cluster's members, and the TLS files with which to connect. */
record EtcdUrl(List<HostAndPort> endpoints, Map<String, String> tlsFiles) {
  private static final String PREFIX = "etcd://";
  private static final int DEFAULT_PORT = 2379;
  private static final Set<Set<String>> VALID_PARAMETER_SETS =
      Set.of(Set.of(), Set.of("cacert"), Set.of("cacert", "cert", "key"));

  static EtcdUrl parse(String url) {
    List<String> parts = Splitter.on('?').limit(2).splitToList(url.substring(PREFIX.length()));
    try {
      Map<String, String> parameters =
          parts.size() == 1
              ? Map.of()
              : Splitter.on('&').withKeyValueSeparator('=').split(parts.get(1));
      if (parts.getFirst().matches("[\\w.:\\[\\]-]+(,[\\w.:\\[\\]-]+)*")
          && VALID_PARAMETER_SETS.contains(parameters.keySet())
          && parameters.values().stream().allMatch(path -> new File(path).isAbsolute())) {
        return new EtcdUrl(
            Splitter.on(',')
                .splitToStream(parts.getFirst())
                .map(text -> HostAndPort.fromString(text).withDefaultPort(DEFAULT_PORT))
                .toList(),
            parameters);
      }
    } catch (IllegalArgumentException _) {
      // The message below describes every valid form.
    }
    throw new InvalidInputException(
        ("malformed URL '%s'; expected etcd://HOST:PORT[,HOST:PORT...], and for TLS"
                + " ?cacert=/FILE or ?cacert=/FILE&cert=/FILE&key=/FILE")
            .formatted(url.replaceFirst("//.*@", "//REDACTED@")));
  }

  ChannelCredentials loadCredentials() {
    if (tlsFiles.isEmpty()) {
      return InsecureChannelCredentials.create();
    }
    try {
      var credentials = TlsChannelCredentials.newBuilder().trustManager(getFile("cacert"));
      if (tlsFiles.containsKey("cert")) {
        credentials.keyManager(getFile("cert"), getFile("key"));
      }
      return credentials.build();
    } catch (IOException e) {
      throw new InvalidInputException("cannot read a TLS file for etcd: " + e.getMessage(), e);
    }
  }

  /** Returns a value that changes when one of the TLS files is replaced. */
  List<Long> readModificationTimes() {
    return tlsFiles.values().stream().map(path -> new File(path).lastModified()).toList();
  }

  private File getFile(String parameter) {
    return new File(tlsFiles.getOrDefault(parameter, ""));
  }
}

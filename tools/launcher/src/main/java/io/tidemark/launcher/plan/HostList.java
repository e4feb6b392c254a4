package io.tidemark.launcher.plan;

import com.google.common.base.Ascii;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.Names;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.runtime.text.Addresses;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The machines of a cluster. Each line of its file is {@code HOST [roles=A,B] [zone=Z]}. */
public record HostList(List<Host> hosts) {
  static final HostList LOOPBACK =
      new HostList(List.of(new Host(Addresses.LOOPBACK_HOST, null, null)));

  /**
   * One machine.
   *
   * @param roles the roles that it runs; null for every role that no host lists
   */
  public record Host(String name, @Nullable List<ProcessRole> roles, @Nullable String zone) {}

  public HostList {
    Set<String> names = new HashSet<>();
    for (Host host : hosts) {
      if (!names.add(Ascii.toLowerCase(host.name()))) {
        throw new InvalidInputException("host '%s' is listed twice".formatted(host.name()));
      }
    }
  }

  public static HostList readFile(Path file) {
    return new HostList(TextFiles.parseLines(file, HostList::parseHost));
  }

  /** Returns the hosts that name {@code role} explicitly. */
  List<Host> listDedicatedHosts(ProcessRole role) {
    return hosts.stream()
        .filter(host -> host.roles() != null && host.roles().contains(role))
        .toList();
  }

  /** Returns the host of the process of {@code role} with the given index, in round-robin order. */
  Host selectHost(ProcessRole role, int processIndex) {
    List<Host> candidates = listDedicatedHosts(role);
    if (candidates.isEmpty()) {
      candidates = hosts.stream().filter(host -> host.roles() == null).toList();
    }
    if (candidates.isEmpty()) {
      throw new InvalidInputException("no host in --hosts runs the role '%s'".formatted(role));
    }
    return candidates.get(processIndex % candidates.size());
  }

  private static Host parseHost(String line) {
    List<String> fields = List.of(line.split("\\s+"));
    Addresses.checkHost(fields.getFirst());
    List<ProcessRole> roles = null;
    String zone = null;
    Set<String> fieldNames = new HashSet<>();
    for (String field : fields.subList(1, fields.size())) {
      String value = field.substring(field.indexOf('=') + 1);
      if (field.equals("roles=none")) {
        roles = List.of();
      } else if (field.startsWith("roles=")) {
        roles = Arrays.stream(value.split(",")).map(ProcessRole::parseRole).toList();
      } else if (field.startsWith("zone=")) {
        Names.checkName("zone", value);
        zone = value;
      } else {
        throw new InvalidInputException("expected roles=ROLE,... or zone=ZONE: '" + field + "'");
      }
      String fieldName = field.substring(0, field.indexOf('='));
      if (!fieldNames.add(fieldName)) {
        throw new InvalidInputException(
            "the field '%s' is repeated; give a host one zone=ZONE and one roles=ROLE,ROLE,..."
                .formatted(fieldName));
      }
    }
    return new Host(fields.getFirst(), roles, zone);
  }
}

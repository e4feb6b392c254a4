package io.tidemark.cli.tls;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.command.TextTable;
import io.tidemark.launcher.tls.CertificateAuthority;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.rpc.Role;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tls create-ca}. */
@Command(
    name = "create-ca",
    description =
        "Create a test certificate authority, and a certificate for each of the roles reader, client, admin and node. All are valid for one year.",
    footer = {
      "  tidemark tls create-ca --directory ./tls",
      "  tidemark tls create-ca --directory ./tls --host host-a,host-b,host-c"
    })
final class CreateCaCommand extends BaseCommand {
  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory for the new files.")
  private Path directory;

  @Option(
      names = "--host",
      split = ",",
      paramLabel = "HOST",
      defaultValue = "localhost,127.0.0.1",
      description = "The names and IP addresses of the servers. Default: ${DEFAULT-VALUE}.")
  private List<String> hosts;

  @Override
  protected void execute() {
    CertificateAuthority authority = CertificateAuthority.create(directory, hosts);
    Map<String, TlsConfig> filesByRole = new LinkedHashMap<>();
    var table = new TextTable("ROLE", "CERTIFICATE", "KEY");
    for (Role role : Role.values()) {
      TlsConfig files = authority.getFiles(role.toString());
      filesByRole.put(role.toString(), files);
      table.addRow(role, files.certificateFile().getFileName(), files.keyFile().getFileName());
    }
    printResult(
        filesByRole,
        "Created ca.pem, ca.key and these files in %s:%n%s".formatted(directory, table));
  }
}

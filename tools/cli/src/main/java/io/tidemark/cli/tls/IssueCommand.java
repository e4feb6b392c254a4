package io.tidemark.cli.tls;

import io.tidemark.cli.command.BaseCommand;
import io.tidemark.launcher.tls.CertificateAuthority;
import io.tidemark.runtime.config.TlsConfig;
import io.tidemark.runtime.rpc.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tls issue}. */
@Command(
    name = "issue",
    description = "Issue another certificate from a test certificate authority.",
    footer = {
      "  tidemark tls issue alice --role admin --directory ./tls",
      "  tidemark tls issue host-d --role node --host host-d --directory ./tls"
    })
final class IssueCommand extends BaseCommand {
  @Parameters(paramLabel = "NAME", description = "The holder's name, which the audit log records.")
  private String name;

  @Option(
      names = "--role",
      required = true,
      paramLabel = "ROLE",
      description = "One of: ${COMPLETION-CANDIDATES}.")
  private Role role;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory of 'tls create-ca'.")
  private Path directory;

  @Option(
      names = "--host",
      split = ",",
      paramLabel = "HOST",
      description = "The names and IP addresses of the server. Required for the role node.")
  private List<String> hosts = new ArrayList<>();

  @Override
  protected void execute() {
    if (role == Role.NODE && hosts.isEmpty()) {
      throw createUsageError("--role node requires --host");
    }
    TlsConfig files = new CertificateAuthority(directory).issueCertificate(name, role, hosts);
    printResult(files, "Created %s and %s.".formatted(files.certificateFile(), files.keyFile()));
  }
}

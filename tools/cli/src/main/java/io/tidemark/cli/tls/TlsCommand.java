package io.tidemark.cli.tls;

import picocli.CommandLine.Command;

/** The {@code tls} command group. */
@Command(
    name = "tls",
    description = "Create certificates for trying mutual TLS.",
    subcommands = {CreateCaCommand.class, IssueCommand.class})
public final class TlsCommand {}

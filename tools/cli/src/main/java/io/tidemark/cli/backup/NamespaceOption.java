package io.tidemark.cli.backup;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** Selects collections of a backup of MongoDB. */
final class NamespaceOption {
  @Option(
      names = "--namespace",
      paramLabel = "DB.COLLECTION",
      description =
          "For MongoDB, only this collection or view, or with DB.* this database. Repeatable.")
  private List<String> namespaces = new ArrayList<>();

  List<String> getNamespaces() {
    return namespaces;
  }
}

package io.tidemark.cli.option;

import picocli.CommandLine.Option;

/** The {@code --encoding} option. */
public class EncodingOption {
  @Option(
      names = "--encoding",
      paramLabel = "utf8|hex",
      description = "The encoding of all keys and values in input and output. Default: utf8.")
  private Encoding encoding = Encoding.UTF8;

  public final Encoding getEncoding() {
    return encoding;
  }
}

package io.tidemark.cli.command;

/** The exit statuses of the program. Operators' scripts depend on the values. */
public final class ExitCode {
  public static final int SUCCESS = 0;
  public static final int FAILURE = 1;
  public static final int USAGE_ERROR = 2;
  public static final int DAMAGED_BACKUP = 3;

  private ExitCode() {}
}

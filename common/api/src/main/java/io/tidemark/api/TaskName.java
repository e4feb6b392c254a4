package io.tidemark.api;

/** The name of a backup task. Several incarnations can use one name, one after another. */
public record TaskName(String value) {
  public TaskName {
    Names.checkName("task name", value);
  }

  @Override
  public String toString() {
    return value;
  }
}

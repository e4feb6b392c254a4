package io.tidemark.cli.command;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.joining;

import com.google.common.base.Strings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Text in left-aligned columns. A null cell is shown as {@code -}. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();
  private final int[] columnWidths;

  public TextTable(String... headers) {
    columnWidths = new int[headers.length];
    addRow((Object[]) headers);
  }

  public void addRow(@Nullable Object... cells) {
    checkArgument(
        cells.length == columnWidths.length,
        "row has %s cells; expected %s",
        cells.length,
        columnWidths.length);
    List<String> row = Arrays.stream(cells).map(cell -> Objects.toString(cell, "-")).toList();
    Arrays.setAll(columnWidths, index -> Math.max(columnWidths[index], row.get(index).length()));
    rows.add(row);
  }

  /** Returns the header and the rows, without a final line terminator. */
  @Override
  public String toString() {
    return rows.stream().map(this::formatRow).collect(joining("\n"));
  }

  private String formatRow(List<String> row) {
    return IntStream.range(0, row.size())
        .mapToObj(index -> Strings.padEnd(row.get(index), columnWidths[index], ' '))
        .collect(joining("  "))
        .stripTrailing();
  }
}

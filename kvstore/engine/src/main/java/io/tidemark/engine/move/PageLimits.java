package io.tidemark.engine.move;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The sizes at which a page of a move is full, as the total size of its keys and values.
 *
 * @param rowBytes for a page of rows
 * @param fileBytes for a pre-copy page that starts with more than {@code rowBytes} of one table's
 *     versions, which become an SST file. If it equals {@code rowBytes}, no page has a file.
 */
public record PageLimits(int rowBytes, int fileBytes) {
  public PageLimits {
    checkArgument(
        0 < rowBytes && rowBytes <= fileBytes,
        "expected 0 < rowBytes <= fileBytes: rowBytes=%s, fileBytes=%s",
        rowBytes,
        fileBytes);
  }

  public static PageLimits ofRows(int rowBytes) {
    return new PageLimits(rowBytes, rowBytes);
  }
}

package io.tidemark.cli.workload;

import com.google.common.collect.Lists;
import io.tidemark.api.InvalidInputException;
import io.tidemark.api.StateChecksum;
import io.tidemark.api.TidemarkException;
import io.tidemark.api.Timestamps;
import io.tidemark.cli.command.BaseCommand;
import io.tidemark.cli.option.TimestampConverter;
import io.tidemark.runtime.file.TextFiles;
import io.tidemark.runtime.text.Json;
import io.tidemark.runtime.text.JsonTimestamp;
import io.tidemark.testkit.history.ExpectedState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/** {@code workload checksum}. */
@Command(
    name = "checksum",
    description = {
      "Compute the checksum that the ledger must have at a time, from its clients' histories.",
      "The histories must cover every ledger run since the keys under a/ were empty."
    },
    footer = {
      "  tidemark workload checksum --at $TS --history ledger.history --compare $RESTORED_CHECKSUM",
      "  tidemark workload checksum --at $TS --history host1.history --json > host1.json",
      "  tidemark workload checksum --at $TS --partial host*.json --compare $RESTORED_CHECKSUM"
    })
final class HistoryChecksumCommand extends BaseCommand {
  /** The JSON form of an {@link ExpectedState}. */
  private record Document(@JsonTimestamp long readTs, String checksum, List<String> unknownDeltas) {
    static Document fromState(ExpectedState state) {
      return new Document(
          state.timestamp(),
          state.checksum().toString(),
          Lists.transform(state.unknownDeltas(), StateChecksum::toString));
    }

    ExpectedState toState() {
      return new ExpectedState(
          readTs,
          StateChecksum.parse(checksum),
          Lists.transform(unknownDeltas, StateChecksum::parse));
    }
  }

  @Option(
      names = "--at",
      required = true,
      paramLabel = "TS",
      converter = TimestampConverter.class,
      description = "The time of the state: " + TimestampConverter.FORMATS + ".")
  private long timestamp;

  @Option(
      names = "--history",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Files that 'workload ledger --history' wrote.")
  private List<Path> historyFiles = new ArrayList<>();

  @Option(
      names = "--partial",
      arity = "1..*",
      paramLabel = "FILE",
      description = "The --json output of this command for the histories on other machines.")
  private List<Path> partialFiles = new ArrayList<>();

  @Option(
      names = "--compare",
      paramLabel = "CHECKSUM",
      description = "Exit with status 1 unless the histories allow this checksum.")
  private @Nullable String actualChecksum;

  @Override
  protected void execute() throws IOException {
    if (historyFiles.isEmpty() && partialFiles.isEmpty()) {
      throw createUsageError("pass --history FILE or --partial FILE");
    }
    Optional<StateChecksum> actual = Optional.ofNullable(actualChecksum).map(StateChecksum::parse);
    ExpectedState state = ExpectedState.computeStates(historyFiles, List.of(timestamp)).getFirst();
    for (Path file : partialFiles) {
      state = state.plus(readPartialState(file));
    }
    printResult(
        Document.fromState(state),
        "%s  at %s, without %d transactions of unknown outcome"
            .formatted(
                state.checksum(), Timestamps.format(timestamp), state.unknownDeltas().size()));
    if (actual.isPresent()) {
      if (!state.matchesChecksum(actual.get())) {
        throw new TidemarkException("checksum " + actual.get() + " does not match the histories");
      }
      printProgress("The checksum matches the histories.");
    }
  }

  private static ExpectedState readPartialState(Path file) {
    try {
      return Json.MAPPER
          .readerFor(Document.class)
          .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
          .<Document>readValue(Json.MAPPER.readTree(TextFiles.readText(file)).asObject())
          .toState();
    } catch (JacksonException e) {
      throw new InvalidInputException(file + " is not the output of 'workload checksum --json'", e);
    }
  }
}

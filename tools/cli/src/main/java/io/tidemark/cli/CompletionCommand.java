package io.tidemark.cli;

import io.tidemark.cli.command.BaseCommand;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** {@code completion}. */
@Command(
    name = "completion",
    description = "Print a completion script for Bash and Zsh.",
    footer = "  tidemark completion > ~/.local/share/bash-completion/completions/tidemark")
final class CompletionCommand extends BaseCommand {
  private record Result(String script) {}

  @Override
  protected void execute() {
    // The running command line holds only the selected command.
    CommandLine allCommands = Main.createCommandLine();
    String script = AutoComplete.bash(allCommands.getCommandName(), allCommands);
    printResult(new Result(script), script);
  }
}

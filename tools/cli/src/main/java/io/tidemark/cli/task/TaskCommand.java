package io.tidemark.cli.task;

import picocli.CommandLine.Command;

/** The {@code task} command group. */
@Command(
    name = "task",
    description = "Manage backup tasks.",
    subcommands = {
      TaskStartCommand.class,
      TaskStatusCommand.class,
      TaskListCommand.class,
      TaskWaitCommand.class,
      TaskUpdateCommand.class,
      TaskPauseCommand.class,
      TaskResumeCommand.class,
      TaskRemoveCommand.class
    })
public final class TaskCommand {}

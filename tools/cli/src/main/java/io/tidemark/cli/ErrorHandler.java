package io.tidemark.cli;

import com.google.common.base.Throwables;
import io.grpc.StatusRuntimeException;
import io.tidemark.api.DamagedBackupException;
import io.tidemark.api.TidemarkException;
import io.tidemark.cli.command.ExitCode;
import io.tidemark.runtime.rpc.RpcErrors;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** Converts an exception to a message and an exit code. Only a bug prints a stack trace. */
final class ErrorHandler implements IParameterExceptionHandler, IExecutionExceptionHandler {
  @Override
  public int handleParseException(ParameterException exception, String[] arguments) {
    CommandLine command = exception.getCommandLine();
    PrintWriter err = command.getErr();
    err.println("error: " + exception.getMessage());
    UnmatchedArgumentException.printSuggestions(exception, err);
    err.printf("Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
    return ExitCode.USAGE_ERROR;
  }

  @Override
  public int handleExecutionException(
      Exception exception, CommandLine command, ParseResult parseResult) {
    TidemarkException failure = RpcErrors.fromThrowable(exception);
    command.getOut().flush();
    command.getErr().println("error: " + failure.getMessage());
    if (Throwables.getCausalChain(exception).stream().noneMatch(ErrorHandler::isExpected)) {
      exception.printStackTrace(command.getErr());
    }
    return failure instanceof DamagedBackupException ? ExitCode.DAMAGED_BACKUP : ExitCode.FAILURE;
  }

  private static boolean isExpected(Throwable failure) {
    return failure instanceof TidemarkException
        || failure instanceof StatusRuntimeException
        || failure instanceof IOException;
  }
}

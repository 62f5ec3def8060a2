package io.causalkv.cli;

import io.causalkv.storage.io.FileErrors;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.IExecutionExceptionHandler;
import picocli.CommandLine.IParameterExceptionHandler;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/**
 * Turns an exception into a message on standard error and an exit status: {@link ExitStatus#BAD_INPUT} for a usage
 * error, an {@link IllegalArgumentException} or an unusable path, and {@link ExitStatus#FAILURE} for any other. With
 * {@code --json}, standard output gets {@code {"error": MESSAGE}}. {@code CAUSALKV_DEBUG} adds the stack trace.
 */
final class ErrorReporter implements IParameterExceptionHandler, IExecutionExceptionHandler {
    @Override
    public int handleParseException(ParameterException exception, String[] arguments) {
        CommandLine command = exception.getCommandLine();
        printError(command, List.of(arguments), FileErrors.describeError(exception));
        PrintWriter errorWriter = command.getErr();
        UnmatchedArgumentException.printSuggestions(exception, errorWriter);
        if (command.getSubcommands().isEmpty() || exception instanceof UnmatchedArgumentException) {
            errorWriter.printf(
                    "Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
        } else {
            command.usage(errorWriter);
        }
        return ExitStatus.BAD_INPUT;
    }

    @Override
    public int handleExecutionException(Exception exception, CommandLine command, ParseResult parseResult) {
        Throwable cause = unwrapCause(exception);
        printError(command, parseResult.originalArgs(), FileErrors.describeError(cause));
        if (System.getenv("CAUSALKV_DEBUG") != null || cause instanceof NullPointerException) {
            exception.printStackTrace(command.getErr());
        }
        return cause instanceof IllegalArgumentException || cause instanceof FileSystemException
                ? ExitStatus.BAD_INPUT
                : ExitStatus.FAILURE;
    }

    private static void printError(CommandLine command, List<String> arguments, String message) {
        command.getErr().println("causalkv: " + message);
        if (arguments.stream().takeWhile(argument -> !argument.equals("--")).anyMatch("--json"::equals)) {
            command.getOut().println(OutputOptions.formatJson(Map.of("error", message)));
        }
    }

    private static Throwable unwrapCause(Throwable error) {
        boolean isWrapper = error instanceof CompletionException
                || error instanceof ExecutionException
                || error instanceof UncheckedIOException;
        Throwable cause = error.getCause();
        return isWrapper && cause != null ? unwrapCause(cause) : error;
    }
}

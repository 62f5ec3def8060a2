package io.causalkv.cli;

import io.causalkv.server.NodeMain;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.RunLast;
import picocli.CommandLine.ScopeType;

/**
 * The root command. A subcommand is a {@code Callable<Integer>} that returns an {@link ExitStatus} and prints through
 * {@link OutputOptions}. {@link ErrorReporter} handles what it throws.
 */
@Command(
        name = "causalkv",
        description = "A geo-distributed key-value store with causal consistency.",
        mixinStandardHelpOptions = true,
        versionProvider = CausalKvCommand.VersionProvider.class,
        usageHelpAutoWidth = true,
        sortOptions = false,
        scope = ScopeType.INHERIT)
public final class CausalKvCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            ClusterCommand.class,
            StatusCommand.class,
            ExplainCommand.class,
            TokenCommand.class,
            RollingRestartCommand.class,
            PlacementCommand.class,
            TopologyCommand.class,
            NodeCommand.class,
            SecurityCommand.class,
            GetCommand.class,
            PutCommand.class,
            DeleteCommand.class,
            BatchCommand.class,
            TransactCommand.class,
            ScanCommand.class,
            ListCommand.class,
            FeedCommand.class,
            ImportCommand.class,
            ImportsCommand.class,
            ExportCommand.class,
            BackupCommand.class,
            AcceptLossCommand.class,
            BenchCommand.class,
            BenchOperationsCommand.class,
            SimulateCommand.class,
            CheckCommand.class,
            HelpCommand.class);

    private final boolean ownsProcess;
    private final long createdNanos = System.nanoTime();

    private CausalKvCommand(boolean ownsProcess) {
        this.ownsProcess = ownsProcess;
    }

    public static void main(String[] arguments) {
        System.exit(
                isPlainNodeCommand(arguments)
                        ? NodeMain.runNode(Path.of(arguments[2]), false)
                        : createRootCommandLine(true, arguments).execute(arguments));
    }

    /** The parser would take a quarter of the time until a restarted node has its port, during which clients fail its writes. */
    private static boolean isPlainNodeCommand(String[] arguments) {
        return arguments.length == 3
                && arguments[0].equals("node")
                && arguments[1].equals("--config")
                && Files.isRegularFile(Path.of(arguments[2]));
    }

    /** Returns the parser and executor for {@code arguments}; with none, that of all commands. Tests redirect its output. */
    public static CommandLine createCommandLine(String... arguments) {
        return createRootCommandLine(false, arguments);
    }

    /** Returns a parser and executor of {@code command} that reports errors as the root command does. */
    public static CommandLine createCommandLine(Object command) {
        return configureParser(new CommandLine(command));
    }

    /** Builds only the subcommand that {@code arguments} name, if any, because building all takes a second of CPU time. */
    private static CommandLine createRootCommandLine(boolean ownsProcess, String[] arguments) {
        List<Class<?>> namedCommands = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type != HelpCommand.class
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        var root = new CommandLine(new CausalKvCommand(ownsProcess));
        (namedCommands.isEmpty() ? SUBCOMMANDS : namedCommands).forEach(root::addSubcommand);
        return configureParser(root);
    }

    private static CommandLine configureParser(CommandLine commandLine) {
        var errorReporter = new ErrorReporter();
        return commandLine
                // A key or value that starts with @ is text, not the name of an argument file.
                .setExpandAtFiles(false)
                // Otherwise any argument that starts with -h or -V would be that option.
                .setPosixClusteredShortOptionsAllowed(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionStrategy(CausalKvCommand::executeCommand)
                .setParameterExceptionHandler(errorReporter)
                .setExecutionExceptionHandler(errorReporter);
    }

    private static int executeCommand(ParseResult parsed) {
        CommandLine command = parsed.asCommandLineList().getLast();
        checkEncoding(parsed, command);
        checkHelpRequest(command);
        PathArguments.checkFileTypes(command);
        int exitStatus = new RunLast().execute(parsed);
        // Both streams only record a failure, and the first writes to the second.
        if (command.getOut().checkError() || System.out.checkError()) {
            command.getErr().println("causalkv: the command has run, but standard output could not be written");
            return exitStatus == ExitStatus.SUCCESS ? ExitStatus.FAILURE : exitStatus;
        }
        return exitStatus;
    }

    /** Refuses a help option beside a key: it may be a user's value, and the status 0 would acknowledge its write. */
    private static void checkHelpRequest(CommandLine command) {
        if ((command.isUsageHelpRequested() || command.isVersionHelpRequested())
                && command.getCommand() instanceof SessionCommand
                && !command.getParseResult().matchedPositionals().isEmpty()) {
            throw new ParameterException(
                    command, "--help and --version take no KEY; put -- before the KEY if a key or value starts with -");
        }
    }

    /** Refuses U+FFFD, with which the JVM replaces the bytes of an argument that it cannot decode. */
    private static void checkEncoding(ParseResult parsed, CommandLine command) {
        for (String argument : parsed.originalArgs()) {
            if (argument.indexOf('\uFFFD') >= 0) {
                throw new ParameterException(
                        command,
                        "argument " + (parsed.originalArgs().indexOf(argument) + 1)
                                + " is not valid UTF-8, or contains U+FFFD; write the bytes of a key as %XX,"
                                + " and pass a value with --value-file");
            }
        }
    }

    /** Returns the {@link System#nanoTime} at which the command was invoked, which is before the JVM has started up. */
    long getStartNanos() {
        return ownsProcess
                ? System.nanoTime()
                        - TimeUnit.MILLISECONDS.toNanos(
                                ManagementFactory.getRuntimeMXBean().getUptime())
                : createdNanos;
    }

    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {
                "causalkv " + CausalKvCommand.class.getPackage().getImplementationVersion()
            };
        }
    }
}

package io.causalkv.cli;

import static io.causalkv.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;

class CausalKvCommandTest {
    @TempDir
    Path directory;

    static Stream<String> listCommands() {
        return listSubcommands(CausalKvCommand.createCommandLine());
    }

    @ParameterizedTest
    @ValueSource(strings = {"-half price", "-Vintage", "-h", "-V", "--help", "--version", "--help=true", "-h=1"})
    void neverTakesAValueForARequestOfHelp(String value) {
        CommandResult result = runCommand("put", "--directory=" + directory, "listings/42", value);

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.BAD_INPUT);
        assertThat(result.output()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"get --seed 127.0.0.1:1 --user a k/a --password-file", "token decode --token-file"})
    void namesTheEncodingOfAFileAsTheCause(String command) throws IOException {
        Path file = Files.writeString(directory.resolve("input"), "text", StandardCharsets.UTF_16);

        CommandResult result = runCommand((command + " " + file).split(" ", -1));

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.BAD_INPUT);
        assertThat(result.errors()).contains(file + " is not UTF-8");
    }

    @ParameterizedTest
    @ValueSource(strings = {"status --directory", "security init --directory", "backup verify"})
    void refusesAFileAsADirectory(String command) throws IOException {
        Path file = Files.createFile(directory.resolve("input"));

        CommandResult result = runCommand((command + " " + file).split(" ", -1));

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.BAD_INPUT);
        assertThat(result.errors()).contains(file + " is not a directory");
    }

    @Test
    void checksTheFileTypeOfEveryPathArgument() {
        assertThat(listArguments(CausalKvCommand.createCommandLine()))
                .filteredOn(argument -> List.of(argument.auxiliaryTypes()).contains(Path.class))
                .extracting(ArgSpec::paramLabel)
                .isNotEmpty()
                .allMatch(label ->
                        PathArguments.FILE_LABELS.contains(label) || PathArguments.DIRECTORY_LABELS.contains(label));
    }

    private static Stream<ArgSpec> listArguments(CommandLine command) {
        return Stream.concat(
                command.getCommandSpec().args().stream(),
                command.getSubcommands().values().stream().flatMap(CausalKvCommandTest::listArguments));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "token decode --token-file %s",
                "put --directory %1$s k/a --value-file %1$s",
                "get --directory %1$s k/a --value-file %1$s",
                "check %s"
            })
    void refusesADirectoryAsAnInputFile(String command) {
        CommandResult result = runCommand(command.formatted(directory).split(" ", -1));

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.BAD_INPUT);
        assertThat(result.errors()).contains(directory + " is a directory");
    }

    @Test
    void failsIfItsOutputCannotBeWritten() {
        var closedOutput = new PrintWriter(new StringWriter());
        closedOutput.close();
        var errors = new StringWriter();

        int exitStatus = CausalKvCommand.createCommandLine()
                .setOut(closedOutput)
                .setErr(new PrintWriter(errors))
                .execute("placement");

        assertThat(exitStatus).isEqualTo(ExitStatus.FAILURE);
        assertThat(errors.toString()).contains("standard output could not be written");
    }

    @ParameterizedTest
    @MethodSource("listCommands")
    void printsHelp(String command) {
        CommandResult result = runCommand((command + " --help").split(" ", -1));

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.SUCCESS);
        assertThat(result.output()).contains("Usage: causalkv " + command);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "cluster status|--directory",
                "cluster status --directory DIR|contains no cluster",
                "cluster start --directory DIR --topology DIR/absent.yaml|absent.yaml",
                "cluster start --directory DIR --nodes-per-site 0|--nodes-per-site",
                "cluster start --directory DIR --base-port 65530|65535",
                "cluster start --directory DIR --heap lots|not a size",
                "cluster fault --directory DIR kil site:na1|kill",
                "cluster configure --directory DIR --hosts DIR/absent --insecure|absent: no such file",
                "cluster configure --directory DIR --hosts DIR/absent|--security-directory",
                "bench --dry-run --workload DIR/absent.yaml|absent.yaml",
                "bench --dry-run --workload DIR/absent.yaml --max-operations 0|maxOperations is 0",
                "status|--seed",
                "token decode garbage|token"
            })
    void explainsBadInputInOneJsonDocument(String arguments, String expectedMessage) {
        CommandResult result = runCommand(Stream.of((arguments + " --json").split(" ", -1))
                .map(argument -> argument.replace("DIR", directory.toString()))
                .toArray(String[]::new));

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.BAD_INPUT);
        assertThat(result.parseOutput().get("error").asString()).contains(expectedMessage);
        assertThat(result.errors()).contains("causalkv: ").doesNotContain("\tat ");
    }

    @Test
    void startsNoNodeInADryRunOfABenchmark() {
        CommandResult result = runCommand(
                "bench", "--dry-run", "--workload=" + TopologyOptions.getBundledWorkloadFile("marketplace.yaml"));

        assertThat(result.exitStatus()).isEqualTo(ExitStatus.SUCCESS);
        assertThat(result.output() + result.errors()).isEmpty();
    }

    @Test
    void configuresHostsReproducibly() throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts"), "site1 one\nsite2 two\nsite3 three\n");
        for (String name : new String[] {"first", "second"}) {
            CommandResult result = runCommand(
                    "cluster",
                    "configure",
                    "--hosts=" + hosts,
                    "--topology=" + TopologyOptions.getBundledWorkloadFile("three-sites.yaml"),
                    "--directory=" + directory.resolve(name),
                    "--security-directory=/etc/causalkv/security",
                    "--cluster-id=7");
            assertThat(result.exitStatus()).as(result.errors()).isEqualTo(ExitStatus.SUCCESS);
        }

        assertThat(directory.resolve("first/cluster-map.bin"))
                .hasSameBinaryContentAs(directory.resolve("second/cluster-map.bin"));
        assertThat(directory.resolve("first/site2-0.yaml"))
                .content()
                .contains("security_directory")
                .doesNotContain("emulation");
    }

    private static Stream<String> listSubcommands(CommandLine parent) {
        return parent.getSubcommands().values().stream()
                .filter(command -> !command.getCommandName().equals("help"))
                .flatMap(command -> Stream.concat(
                        Stream.of(command.getCommandSpec().qualifiedName().substring("causalkv ".length())),
                        listSubcommands(command)));
    }
}

package io.causalkv.comparison;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Installs the peers under build/peers, once. */
final class Installer {
    private Installer() {}

    /** Returns the prefix of a conda-forge environment with {@code packages}. */
    static Path installPackages(Settings settings, String... packages) throws IOException, InterruptedException {
        return installOnce(settings, String.join("+", packages).replace('=', '-'), directory -> {
            var command = new ArrayList<>(List.of("micromamba", "create", "--yes", "--channel", "conda-forge"));
            command.addAll(List.of("--prefix", directory.toString()));
            command.addAll(List.of(packages));
            return command;
        });
    }

    /** Returns the directory of the Cassandra server's jars. */
    static Path installCassandra(Settings settings) throws IOException, InterruptedException {
        return installOnce(
                settings,
                "cassandra",
                directory -> List.of(
                        settings.home().resolve("bin/mvn").toString(),
                        "--batch-mode",
                        "--quiet",
                        "--file=" + settings.home().resolve("benchmarks/comparison/cassandra/pom.xml"),
                        "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies",
                        "-DincludeScope=runtime",
                        "-Dmdep.stripVersion=true",
                        "-DoutputDirectory=" + directory));
    }

    private static Path installOnce(Settings settings, String name, Function<Path, List<String>> commandForDirectory)
            throws IOException, InterruptedException {
        Path directory = settings.home().resolve("build/peers").resolve(name);
        Path marker = directory.resolveSibling(name + ".installed");
        if (!Files.exists(marker) || !Files.isDirectory(directory)) {
            settings.progress().accept("installing " + directory);
            Files.createDirectories(settings.home().resolve("build/peers"));
            Commands.runCommand(commandForDirectory.apply(directory));
            Files.writeString(marker, "");
        }
        return directory;
    }
}

package io.causalkv.cli;

import java.io.PrintWriter;
import java.util.function.Supplier;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationFeature;
import tools.jackson.databind.json.JsonMapper;

/** The mixin for {@code --json}. A command prints one result on standard output, and progress on standard error. */
public final class OutputOptions {
    @Option(names = "--json", description = "Print one JSON document, and nothing else, on standard output.")
    private boolean json;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    public boolean isJson() {
        return json;
    }

    /** Prints {@code document} with snake_case field names if {@code --json} is given, and otherwise {@code text}. */
    public void printResult(Object document, Supplier<String> text) {
        getOutputWriter().println(json ? formatJson(document) : text.get().stripTrailing());
    }

    public void printProgress(String message) {
        getErrorWriter().println(message);
    }

    public PrintWriter getOutputWriter() {
        return command.commandLine().getOut();
    }

    public PrintWriter getErrorWriter() {
        return command.commandLine().getErr();
    }

    public static String formatJson(Object document) {
        return Json.MAPPER.writer(SerializationFeature.INDENT_OUTPUT).writeValueAsString(document);
    }

    static String formatJsonLine(Object document) {
        return Json.MAPPER.writeValueAsString(document);
    }

    /** Loaded at the first use, since most commands print no JSON. */
    private static final class Json {
        static final JsonMapper MAPPER = JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .build();
    }
}

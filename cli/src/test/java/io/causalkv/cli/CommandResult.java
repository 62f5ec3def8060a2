package io.causalkv.cli;

import java.io.PrintWriter;
import java.io.StringWriter;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The outcome of a command that ran in this process. */
record CommandResult(int exitStatus, String output, String errors) {
    static CommandResult runCommand(String... arguments) {
        var output = new StringWriter();
        var errors = new StringWriter();
        int exitStatus = CausalKvCommand.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
        return new CommandResult(exitStatus, output.toString(), errors.toString());
    }

    /** Fails unless the output is exactly one JSON document. */
    JsonNode parseOutput() {
        return new JsonMapper().readTree(output);
    }
}

package io.causalkv.cli;

import io.causalkv.client.Session;
import io.causalkv.client.model.KeyText;
import io.causalkv.core.Key;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "delete", description = "Delete a key.")
final class DeleteCommand extends SessionCommand {
    @Parameters(paramLabel = "KEY", description = KEY_DESCRIPTION)
    private String keyText = "";

    @Override
    boolean isWrite() {
        return true;
    }

    @Override
    Function<Session, Runnable> prepareRequest() {
        Key key = KeyText.parseKey(keyText);
        return session -> createWritePrinter(key, session.deleteValue(key));
    }
}

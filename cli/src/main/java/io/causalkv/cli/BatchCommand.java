package io.causalkv.cli;

import io.causalkv.client.Session;
import io.causalkv.client.model.KeyText;
import io.causalkv.client.model.Mutation;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "batch", description = "Put and delete items of one partition atomically.")
final class BatchCommand extends SessionCommand {
    @Parameters(
            index = "0",
            paramLabel = "PARTITION",
            description = "KEYSPACE[@HOME]/PARTITION; %%XX stands for a byte.")
    private String partitionText = "";

    @Option(
            names = "--put",
            paramLabel = "SORT=VALUE",
            description =
                    "Write the UTF-8 text VALUE under the sort key SORT, in which %%XX stands for a byte. Repeatable.")
    private List<String> puts = new ArrayList<>();

    @Option(names = "--delete", paramLabel = "SORT", description = "Delete the item with this sort key. Repeatable.")
    private List<String> deletes = new ArrayList<>();

    @Option(
            names = "--ttl",
            paramLabel = "SECONDS",
            description = "Let the values expire after this time. Default: never.")
    private @Nullable Long timeToLiveSeconds;

    @Override
    boolean isWrite() {
        return true;
    }

    @Override
    Function<Session, Runnable> prepareRequest() {
        Key partition = KeyText.parseKey(partitionText);
        if (partition.getSortKey().length > 0) {
            throw new IllegalArgumentException(
                    "PARTITION " + partitionText + " has a sort key; give it with --put or --delete");
        }
        Expiration expiration = PutCommand.parseExpiration(timeToLiveSeconds);
        var mutations = new ArrayList<Mutation>();
        for (String put : puts) {
            String[] fields = splitAssignment("--put", put);
            mutations.add(new Mutation(
                    parseItemKey(partition, fields[0]), fields[1].getBytes(StandardCharsets.UTF_8), expiration));
        }
        deletes.forEach(sortKey -> mutations.add(new Mutation(parseItemKey(partition, sortKey), null)));
        if (mutations.isEmpty()) {
            throw new IllegalArgumentException("give at least one --put or --delete");
        }
        return session -> createWritePrinter(partition, session.writeAtomically(mutations));
    }

    /** Returns the last value for each sort key. A map option of picocli would rearrange quotation marks. */
    static Map<String, String> parseAssignments(String optionName, List<String> texts) {
        var valuesBySortKey = new LinkedHashMap<String, String>();
        for (String text : texts) {
            String[] fields = splitAssignment(optionName, text);
            valuesBySortKey.put(fields[0], fields[1]);
        }
        return valuesBySortKey;
    }

    static String[] splitAssignment(String optionName, String text) {
        String[] fields = text.split("=", 2);
        if (fields.length < 2) {
            throw new IllegalArgumentException(optionName + " " + text + " is not of the form SORT=VALUE");
        }
        return fields;
    }

    static Key parseItemKey(Key partition, String sortKeyText) {
        return sortKeyText.isEmpty() ? partition : KeyText.parseKey(partition + "/" + sortKeyText);
    }
}

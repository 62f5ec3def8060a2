package io.causalkv.cli;

import io.causalkv.client.Session;
import io.causalkv.client.model.KeyText;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Utf8;
import io.causalkv.core.Version;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.transaction.Receipt;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.transaction.TransactionOutcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "transact",
        description = {
            "Run a transaction on one partition, and print the counters and the values that it read.",
            "Conditions and steps are repeatable, and run in the order below. The exit status is 1 if it is not applied."
        })
final class TransactCommand extends SessionCommand {
    private static final Expiration RECEIPT_EXPIRATION = Expiration.ofTimeToLive(Duration.ofDays(1));

    @Parameters(
            index = "0",
            paramLabel = "PARTITION",
            description = "KEYSPACE[@HOME]/PARTITION; %%XX stands for a byte.")
    private String partitionText = "";

    @Option(names = "--if-absent", paramLabel = "SORT", description = "Require that the item is absent.")
    private List<String> absentKeys = new ArrayList<>();

    @Option(names = "--if-present", paramLabel = "SORT", description = "Require that the item is present.")
    private List<String> presentKeys = new ArrayList<>();

    @Option(names = "--if-equals", paramLabel = "SORT=VALUE", description = "Require that the item has this value.")
    private List<String> expectedValues = new ArrayList<>();

    @Option(
            names = "--if-version",
            paramLabel = "SORT=TIMESTAMP:ID:REVISION",
            description = "Require that the item has this version, whose fields --json prints.")
    private List<String> expectedVersions = new ArrayList<>();

    @Option(names = "--get-old", paramLabel = "SORT", description = "Read the item before the changes.")
    private List<String> earlyReadKeys = new ArrayList<>();

    @Option(names = "--put", paramLabel = "SORT=VALUE", description = "Write the UTF-8 text VALUE.")
    private List<String> puts = new ArrayList<>();

    @Option(names = "--delete", paramLabel = "SORT", description = "Delete the item.")
    private List<String> deletes = new ArrayList<>();

    @Option(
            names = "--add",
            paramLabel = "SORT=DELTA",
            description = "Add to a counter. The last DELTA for a SORT counts.")
    private List<String> deltas = new ArrayList<>();

    @Option(names = "--set-expiry", paramLabel = "SORT", description = "Give the item the expiry of --ttl.")
    private List<String> expiringKeys = new ArrayList<>();

    @Option(names = "--get", paramLabel = "SORT", description = "Read the latest value of the item.")
    private List<String> readKeys = new ArrayList<>();

    @Option(names = "--minimum", paramLabel = "N", description = "Change nothing if a sum of --add is below this.")
    private long minimum = Long.MIN_VALUE;

    @Option(
            names = "--ttl",
            paramLabel = "SECONDS",
            description = "The expiry for --put and --set-expiry. Default: never.")
    private @Nullable Long timeToLiveSeconds;

    @Option(names = "--keep-ttl", description = "With --put, an item keeps its expiry; a new one has none.")
    private boolean keepsExpiry;

    @Option(
            names = "--receipt",
            paramLabel = "SORT",
            description = "Store the outcome in this item for a day, so that a repetition only prints it.")
    private @Nullable String receiptKey;

    /** The JSON result. {@code cause} is null if the transaction was applied. */
    record Result(
            boolean applied, boolean replayed, @Nullable String cause, List<Item> items) {}

    private boolean isApplied;

    @Override
    boolean isWrite() {
        return isApplied;
    }

    @Override
    int getExitStatus() {
        return isApplied ? ExitStatus.SUCCESS : ExitStatus.FAILURE;
    }

    @Override
    Function<Session, Runnable> prepareRequest() {
        if (KeyText.parseKey(partitionText).getSortKey().length > 0) {
            throw new IllegalArgumentException(
                    "PARTITION " + partitionText + " has a sort key; give it with an option");
        }
        if (timeToLiveSeconds != null && expiringKeys.isEmpty() && (keepsExpiry || puts.isEmpty())) {
            throw new IllegalArgumentException("--ttl applies only to --set-expiry, and to --put without --keep-ttl");
        }
        var conditions = new ArrayList<Condition>();
        absentKeys.forEach(sort -> conditions.add(new Condition.Absent(parseKey(sort))));
        presentKeys.forEach(sort -> conditions.add(new Condition.Present(parseKey(sort))));
        for (String text : expectedVersions) {
            String[] fields = BatchCommand.splitAssignment("--if-version", text);
            conditions.add(new Condition.VersionEquals(parseKey(fields[0]), parseVersion(fields[1])));
        }
        for (String text : expectedValues) {
            String[] fields = BatchCommand.splitAssignment("--if-equals", text);
            conditions.add(new Condition.ValueEquals(parseKey(fields[0]), Utf8.encodeText("value", fields[1])));
        }
        var transaction = new Transaction(
                conditions,
                listSteps(),
                receiptKey == null ? null : new Receipt(parseKey(receiptKey), RECEIPT_EXPIRATION));
        return session -> {
            TransactionOutcome outcome = session.runTransaction(transaction);
            isApplied = outcome.isApplied();
            return () -> printOutcome(outcome);
        };
    }

    private List<Step> listSteps() {
        Expiration expiration = PutCommand.parseExpiration(timeToLiveSeconds);
        var steps = new ArrayList<Step>();
        earlyReadKeys.forEach(sort -> steps.add(new Step.Read(parseKey(sort))));
        BatchCommand.parseAssignments("--put", puts)
                .forEach((sort, value) -> steps.add(new Step.Put(
                        parseKey(sort), Utf8.encodeText("value", value), keepsExpiry ? null : expiration)));
        deletes.forEach(sort -> steps.add(new Step.Delete(parseKey(sort))));
        BatchCommand.parseAssignments("--add", deltas)
                .forEach((sort, delta) -> steps.addAll(List.of(
                        new Step.Add(parseKey(sort), parseDelta(delta), minimum), new Step.Read(parseKey(sort)))));
        expiringKeys.forEach(sort -> steps.add(new Step.SetExpiry(parseKey(sort), expiration)));
        readKeys.forEach(sort -> steps.add(new Step.Read(parseKey(sort))));
        return steps;
    }

    private static long parseDelta(String text) {
        try {
            return Long.parseLong(text);
        } catch (NumberFormatException e) {
            throw new IllegalArgumentException("DELTA of --add is '" + text + "', but must be a 64-bit integer", e);
        }
    }

    private static Version parseVersion(String text) {
        if (!text.matches("\\d+:-?\\d+:\\d+")) {
            throw new IllegalArgumentException("--if-version is '" + text + "', but must be TIMESTAMP:ID:REVISION");
        }
        long[] fields =
                Stream.of(text.split(":", -1)).mapToLong(Long::parseLong).toArray();
        return new Version(fields[0], fields[1], fields[2]);
    }

    private Key parseKey(String sortKeyText) {
        return BatchCommand.parseItemKey(KeyText.parseKey(partitionText), sortKeyText);
    }

    private void printOutcome(TransactionOutcome outcome) {
        if (!outcome.isApplied()) {
            String cause = outcome.results().isEmpty()
                    ? "FALSE_CONDITION"
                    : outcome.getLastResult().status().name();
            output.printResult(
                    new Result(false, outcome.isReplayed(), cause, List.of()), () -> "not applied: " + cause);
            return;
        }
        List<Item> items = outcome.results().stream()
                .flatMap(result -> result.items().stream())
                .map(item -> Item.of(ReadResult.of(item.key(), item)))
                .toList();
        output.printResult(
                new Result(true, outcome.isReplayed(), null, items),
                () -> items.isEmpty()
                        ? "OK"
                        : items.stream().map(Item::formatLine).collect(Collectors.joining("\n")));
    }
}

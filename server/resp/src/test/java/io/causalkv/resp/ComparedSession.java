package io.causalkv.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.client.Session;
import io.causalkv.client.model.Mutation;
import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One seed of {@link RedisComparisonTest}: a session that sends commands on two hashes and a string through random paths and nodes,
 * and compares each reply with that of redis-server.
 */
final class ComparedSession implements AutoCloseable {
    static final String KEYSPACE = "catalog";

    private static final int MAX_HISTORY_LINES = 40;
    private static final String NOT_REPEATED = "a transaction is not repeated";

    /** Runs each argument as a command. */
    private static final String SCRIPT = """
            local replies = {}
            for index, command in ipairs(ARGV) do
              local words = {}
              for word in string.gmatch(command, '%S+') do words[#words + 1] = word end
              replies[index] = redis.call(unpack(words))
            end
            return replies
            """;

    private enum CommandPath {
        PLAIN,
        SESSION_RUN,
        SESSION_RUN_AT,
        JAVA
    }

    /** A call of SESSION RUN AT, which can be repeated. */
    private record TimedCall(String time, String token, List<List<String>> commands, String reply) {}

    private final long seed;
    private final Random random;

    /** Separate from {@link #random}, because the number of requests that wait for an expiry depends on the speed. */
    private final Random nodeRandom;

    private final CommandGenerator generator;
    private final CausalKvClient javaClient;
    private final RawClient redis;
    private final List<RawClient> nodes = new ArrayList<>();
    private final String stringKey;
    private final List<String> keys;
    private final ArrayDeque<TimedCall> pendingRepetitions = new ArrayDeque<>();
    private final ArrayDeque<String> history = new ArrayDeque<>();
    private final Set<String> expiredItems = new HashSet<>();
    private String token;
    private int commandCount;

    ComparedSession(long seed, int redisPort, List<Integer> nodePorts, CausalKvClient javaClient) throws IOException {
        this.seed = seed;
        this.javaClient = javaClient;
        random = new Random(seed);
        nodeRandom = new Random(seed);
        generator = new CommandGenerator(random);
        redis = new RawClient(redisPort);
        for (int port : nodePorts) {
            nodes.add(new RawClient(port));
        }
        String prefix = KEYSPACE + "/" + seed;
        stringKey = prefix + "-string";
        keys = List.of(prefix + "-first", prefix + "-second", stringKey);
        token = javaClient.openSession().exportToken();
    }

    List<String> getKeys() {
        return keys;
    }

    /** Returns the number of generated commands that have run, without repetitions and the reads of checks. */
    int getCommandCount() {
        return commandCount;
    }

    /** Returns the items, as in {@link #readItems}, that an expiry may have deleted. */
    Set<String> getExpiredItems() {
        return expiredItems;
    }

    /** Returns the values of {@code key} by the text of their native keys. */
    static Map<String, String> readItems(RawClient connection, String key) throws IOException {
        return connection.runCommand("TYPE", key).equals("+string")
                ? Map.of(key, connection.runCommand("GET", key))
                : parseFields(key, connection.runCommand("HGETALL", key));
    }

    void runCommands(int minCommandCount) throws Exception {
        try {
            while (commandCount < minCommandCount) {
                String key = generator.selectElement(keys);
                if (random.nextInt(40) == 0) {
                    expireKey(key);
                } else {
                    runOperation(key);
                }
                checkKey(key);
                if (!pendingRepetitions.isEmpty() && random.nextInt(4) == 0) {
                    repeatCall(pendingRepetitions.remove());
                    for (String checkedKey : keys) {
                        checkKey(checkedKey);
                    }
                }
            }
        } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("seed=" + seed + " failed after:\n" + String.join("\n", history) + "\n" + e, e);
        }
    }

    @Override
    public void close() throws IOException {
        redis.close();
        for (RawClient node : nodes) {
            node.close();
        }
    }

    /** Runs one command, one MULTI or one script. */
    private void runOperation(String key) throws IOException {
        int form = random.nextInt(6);
        boolean isSingle = form < 3;
        boolean isPlainWrite = random.nextInt(3) == 0;
        List<String> lines = Stream.generate(() -> key.equals(stringKey)
                        ? generator.generateStringCommand(key, isPlainWrite)
                        : generator.generateHashCommand(key, isPlainWrite))
                .limit(isSingle ? 1 : 1 + random.nextInt(4))
                .toList();
        commandCount += lines.size();
        if (lines.contains("EXPIREAT " + key + " " + CommandGenerator.PAST_TIME)) {
            recordExpiry(key);
        }
        List<List<String>> commands = isSingle
                ? splitLines(lines)
                : form < 5
                        ? splitLines(concatenate(List.of("MULTI"), lines, List.of("EXEC")))
                        : List.of(concatenate(List.of("EVAL", SCRIPT, "1", key), lines));
        CommandPath path = generator.selectElement(List.of(CommandPath.values()));
        recordHistory(path + (isSingle ? " " : form < 5 ? " MULTI " : " EVAL ") + lines);
        String expectedReply = sendCommands(redis, commands);
        switch (path) {
            case PLAIN -> assertThat(runOnConnection(commands)).isEqualTo(expectedReply);
            case SESSION_RUN -> assertThat(runInSession(commands)).isEqualTo(expectedReply);
            case SESSION_RUN_AT -> runWithTime(commands, expectedReply);
            case JAVA -> runInJava(commands, expectedReply);
        }
    }

    private void expireKey(String key) throws Exception {
        commandCount++;
        recordHistory("PEXPIRE " + key + " 1");
        recordExpiry(key);
        assertThat(runLine("PEXPIRE " + key + " 1")).isEqualTo(redis.runCommand("DEL", key));
        TestClusters.waitUntil(() -> runLine("EXISTS " + key).equals(":0"));
    }

    private void recordExpiry(String key) {
        if (key.equals(stringKey)) {
            expiredItems.add(key);
        } else {
            CommandGenerator.FIELDS.forEach(field -> expiredItems.add(key + "/" + field));
        }
    }

    private String runOnConnection(List<List<String>> commands) throws IOException {
        RawClient node = selectNode();
        assertThat(node.runCommand("SESSION", "IMPORT", token)).isEqualTo("+OK");
        String reply = sendCommands(node, commands);
        token = node.runCommand("SESSION", "EXPORT");
        return reply;
    }

    private RawClient selectNode() {
        return nodes.get(nodeRandom.nextInt(nodes.size()));
    }

    private String runLine(String line) throws IOException {
        return runInSession(splitLines(List.of(line)));
    }

    private String runInSession(List<List<String>> commands) throws IOException {
        String reply = sendCall(List.of("RUN", token), commands);
        token = RawClient.getFirstElement(reply);
        return getLastReply(reply);
    }

    /** Sends the first attempt, or only a repetition as if that attempt had been lost. */
    private void runWithTime(List<List<String>> commands, String expectedReply) throws IOException {
        String preparation = sendCall(List.of("PREPARE", token), commands);
        String preparedTime = RawClient.getFirstElement(preparation);
        assertThat(preparation.substring(0, preparation.lastIndexOf(", ")))
                .isIn("[" + preparedTime + ", nil", "[" + preparedTime + ", " + expectedReply);
        // Without the wall offset, the node decides whether a repetition's count is known.
        boolean keepsOffset = random.nextBoolean() || commands.stream().anyMatch(words -> words.contains("EXAT"));
        var call = new TimedCall(
                keepsOffset ? preparedTime : preparedTime.split(":", -1)[0], token, commands, expectedReply);
        boolean isFirstAttemptLost = random.nextInt(4) == 0;
        String reply = sendAttempt(call, isFirstAttemptLost);
        if (isFirstAttemptLost && reply.contains(NOT_REPEATED)) {
            assertThat(runInSession(commands)).isEqualTo(expectedReply);
            return;
        }
        token = RawClient.getFirstElement(reply);
        if (!isFirstAttemptLost || !getLastReply(reply).startsWith("-COUNT_UNKNOWN")) {
            assertThat(getLastReply(reply)).isEqualTo(expectedReply);
        }
        if (commands.stream().anyMatch(ComparedSession::isWrite)) {
            pendingRepetitions.add(call);
        }
    }

    /** A repetition changes nothing, so Redis does not get it. */
    private void repeatCall(TimedCall call) throws IOException {
        recordHistory("REPEATED " + call.commands());
        String reply = sendAttempt(call, true);
        // The call is over 25 s old.
        if (reply.startsWith("-VERSION_EXPIRED")) {
            return;
        }
        if (!reply.contains("indeterminate)")) {
            assertThat(getLastReply(reply)).isEqualTo(call.reply());
        }
        token = token + "." + RawClient.getFirstElement(reply);
        runLine("PING");
    }

    private String sendAttempt(TimedCall call, boolean isRepeated) throws IOException {
        return sendCall(
                isRepeated
                        ? List.of("RUN", "AT", call.time(), "REPEATED", call.token())
                        : List.of("RUN", "AT", call.time(), call.token()),
                call.commands());
    }

    private String sendCall(List<String> options, List<List<String>> commands) throws IOException {
        var arguments = new ArrayList<>(concatenate(List.of("SESSION"), options));
        for (List<String> words : commands) {
            arguments.add(Integer.toString(words.size()));
            arguments.addAll(words);
        }
        return sendCommands(selectNode(), List.of(arguments));
    }

    /** Commands that the Java client has no method for use SESSION RUN. */
    private void runInJava(List<List<String>> commands, String expectedReply) throws IOException {
        List<String> words = commands.getFirst();
        Session session = javaClient.resumeSession(token);
        switch (words.getFirst()) {
            case "HSET", "HMSET" -> {
                var mutations = new ArrayList<Mutation>();
                for (int index = 2; index < words.size(); index += 2) {
                    mutations.add(new Mutation(
                            toKey(words.get(1), words.get(index)),
                            words.get(index + 1).getBytes(UTF_8)));
                }
                writeMutations(session, mutations);
            }
            case "HDEL" ->
                writeMutations(
                        session,
                        words.stream()
                                .skip(2)
                                .map(field -> new Mutation(toKey(words.get(1), field), null))
                                .toList());
            case "DEL", "UNLINK" ->
                session.runTransaction(Transaction.of(new Step.DeletePartition(toKey(words.get(1), ""))));
            case "HINCRBY" ->
                assertThat(":" + session.addToCounter(toKey(words.get(1), words.get(2)), Long.parseLong(words.get(3))))
                        .isEqualTo(expectedReply);
            case "INCRBY" ->
                assertThat(":" + session.addToCounter(toKey(words.get(1), ""), Long.parseLong(words.get(2))))
                        .isEqualTo(expectedReply);
            case "HSETNX" ->
                assertThat(session.putIfAbsent(
                                toKey(words.get(1), words.get(2)), words.get(3).getBytes(UTF_8)))
                        .isEqualTo(expectedReply.equals(":1"));
            default -> {
                assertThat(runInSession(commands)).isEqualTo(expectedReply);
                return;
            }
        }
        token = session.exportToken();
    }

    private void writeMutations(Session session, List<Mutation> mutations) {
        if (random.nextBoolean()) {
            session.writeAtomically(mutations);
        } else {
            mutations.forEach(mutation -> session.writeAtomically(List.of(mutation)));
        }
    }

    /** Compares the expiry of {@code key}, and its items as one random path reads them. */
    private void checkKey(String key) throws IOException {
        Map<String, String> expectedItems = readItems(redis, key);
        int pathIndex = random.nextInt(8);
        recordHistory("  read " + key + " with pathIndex=" + pathIndex);
        Session session = javaClient.resumeSession(token);
        List<Key> itemKeys = concatenate(List.of(""), CommandGenerator.FIELDS).stream()
                .map(field -> toKey(key, field))
                .toList();
        switch (pathIndex) {
            case 0 ->
                assertThat(toItems(session.getPartition(itemKeys.getFirst()))).isEqualTo(expectedItems);
            case 1 -> assertThat(toItems(session.getValues(itemKeys))).isEqualTo(expectedItems);
            case 2 ->
                assertThat(toItems(itemKeys.stream().map(session::getLatest).toList()))
                        .isEqualTo(expectedItems);
            case 3 ->
                assertThat(session.streamPartitionKeys(KEYSPACE).anyMatch(itemKeys.getFirst()::equals))
                        .isEqualTo(!expectedItems.isEmpty());
            case 4 -> assertThat(scanKeys(key)).isEqualTo(expectedItems.isEmpty() ? List.of() : List.of(key));
            default -> assertThat(readWithCommand(key, pathIndex)).isEqualTo(expectedItems);
        }
        assertThat(runLine("EXPIRETIME " + key)).as("EXPIRETIME").isEqualTo(redis.runCommand("EXPIRETIME", key));
    }

    private Map<String, String> readWithCommand(String key, int pathIndex) throws IOException {
        if (key.equals(stringKey)) {
            String value = runLine("GET " + key);
            return value.equals("nil") ? Map.of() : Map.of(key, value);
        }
        return parseFields(
                key,
                switch (pathIndex) {
                    case 5 -> runLine("HGETALL " + key);
                    case 6 -> runLine("HRANGE " + key + " - + REV");
                    default -> getSecondElement(runLine("HSCAN " + key + " 0"));
                });
    }

    private List<String> scanKeys(String pattern) throws IOException {
        var matches = new ArrayList<String>();
        String cursor = "0";
        do {
            String page = runLine("SCAN " + cursor + " MATCH " + pattern + " COUNT 1000");
            cursor = RawClient.getFirstElement(page);
            matches.addAll(splitArray(getSecondElement(page)));
        } while (!cursor.equals("0"));
        return matches;
    }

    private void recordHistory(String line) {
        history.add(line);
        if (history.size() > MAX_HISTORY_LINES) {
            history.remove();
        }
    }

    private static boolean isWrite(List<String> words) {
        return !words.getFirst().matches("MULTI|EXEC|H?GET|HMGET|H?EXISTS|HLEN|EXPIRETIME|TYPE");
    }

    /** Returns the last reply. */
    private static String sendCommands(RawClient connection, List<List<String>> commands) throws IOException {
        String reply = "";
        for (List<String> words : commands) {
            reply = connection.runCommand(words.toArray(String[]::new));
        }
        return reply;
    }

    /** Returns the reply of the only command, or of EXEC, in the reply of SESSION RUN. */
    private static String getLastReply(String callReply) {
        return removeBrackets(getSecondElement(callReply)).replaceFirst("^\\+OK, (\\+QUEUED, )+", "");
    }

    private static String getSecondElement(String pair) {
        return removeBrackets(pair).substring(pair.indexOf(',') + 1);
    }

    private static String removeBrackets(String array) {
        assertThat(array).startsWith("[");
        return array.substring(1, array.length() - 1);
    }

    private static List<String> splitArray(String array) {
        return array.equals("[]") ? List.of() : List.of(removeBrackets(array).split(", ", -1));
    }

    private static Map<String, String> parseFields(String key, String array) {
        List<String> elements = splitArray(array);
        var items = new TreeMap<String, String>();
        for (int index = 0; index < elements.size(); index += 2) {
            items.put(key + "/" + elements.get(index), elements.get(index + 1));
        }
        return items;
    }

    private static Map<String, String> toItems(List<ReadResult> results) {
        var items = new TreeMap<String, String>();
        results.stream()
                .filter(ReadResult::isFound)
                .forEach(result -> items.put(result.key().toString(), result.getText()));
        return items;
    }

    private static Key toKey(String redisKey, String field) {
        return Key.of(KEYSPACE, null, redisKey.substring(KEYSPACE.length() + 1), field);
    }

    private static List<List<String>> splitLines(List<String> lines) {
        return lines.stream().map(line -> List.of(line.split(" ", -1))).toList();
    }

    @SafeVarargs
    private static List<String> concatenate(List<String>... lists) {
        var elements = new ArrayList<String>();
        for (List<String> list : lists) {
            elements.addAll(list);
        }
        return elements;
    }
}

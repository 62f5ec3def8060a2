package io.causalkv.audit.traffic;

import io.causalkv.audit.history.Item;
import io.causalkv.audit.history.Operation;
import io.causalkv.core.map.Node;
import io.causalkv.server.security.ClientCredentials;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;

/** Uses one Jedis connection. It must not be used after a disconnection. */
final class RedisDriver implements Driver {
    private final Dataset dataset;
    private final Connection connection;
    private final SessionMode mode;
    private String token;
    private @Nullable ClientCredentials pendingLogin;

    /** The session in which the commands run. */
    enum SessionMode {
        /** Each command is wrapped in {@code SESSION RUN}. */
        TOKEN,
        /** {@code SESSION EXPORT} is pipelined behind each command. */
        CONNECTION,
        /** No {@code SESSION} command is sent, and the token does not change. */
        SITE
    }

    RedisDriver(Dataset dataset, ClusterAccess access, Node node, String emptyToken, SessionMode mode) {
        this.mode = mode;
        this.dataset = dataset;
        token = emptyToken;
        pendingLogin = access.credentials.user().isEmpty() ? null : access.credentials;
        connection = access.createRedisConnection(node);
    }

    @Override
    public Operation.Protocol getProtocol() {
        return mode == SessionMode.SITE ? Operation.Protocol.REDIS_SITE : Operation.Protocol.REDIS;
    }

    /** {@code DEL} would also delete the fields, so strings are only put. */
    @Override
    public boolean supportsRequest(Operation.Kind kind, List<Item> requests) {
        Item first = requests.getFirst();
        if (Dataset.isString(first.key())) {
            return requests.stream()
                    .allMatch(item -> Dataset.isString(item.key())
                            && (kind == Operation.Kind.READ || item.valueId() != Item.ABSENT));
        }
        return requests.stream()
                .allMatch(item -> !Dataset.isString(item.key())
                        && item.getPartition() == first.getPartition()
                        && (item.valueId() == Item.ABSENT) == (first.valueId() == Item.ABSENT));
    }

    @Override
    public Response readItems(List<Item> requests) {
        boolean isSingle = requests.size() == 1;
        String name = (Dataset.isString(requests.getFirst().key()) ? "" : "H") + (isSingle ? "GET" : "MGET");
        return runCommand(requests, name, listArguments(requests), reply -> {
            List<?> values = isSingle ? Collections.singletonList(reply) : (List<?>) Objects.requireNonNull(reply);
            return IntStream.range(0, requests.size())
                    .mapToObj(
                            index -> dataset.createResult(requests.get(index).key(), (byte[]) values.get(index), null))
                    .toList();
        });
    }

    @Override
    public Response scanPartition(List<Item> requests) {
        return runCommand(
                requests,
                "HGETALL",
                List.of(encodeText(dataset.getRedisKey(requests.getFirst().key()))),
                reply -> {
                    List<?> pairs = (List<?>) Objects.requireNonNull(reply);
                    Map<String, byte[]> fields = new HashMap<>();
                    for (int index = 0; index < pairs.size(); index += 2) {
                        fields.put(decodeText(pairs.get(index)), (byte[]) pairs.get(index + 1));
                    }
                    return requests.stream()
                            .filter(item -> !Dataset.isString(item.key()))
                            .map(item ->
                                    dataset.createResult(item.key(), fields.get(Dataset.getSortKey(item.key())), null))
                            .toList();
                });
    }

    @Override
    public Response writeItems(List<Item> requests) {
        Item first = requests.getFirst();
        String stringCommand = requests.size() == 1 ? "SET" : "MSET";
        String hashCommand = first.valueId() == Item.ABSENT ? "HDEL" : "HSET";
        return runCommand(
                requests,
                Dataset.isString(first.key()) ? stringCommand : hashCommand,
                listArguments(requests),
                _ -> requests.stream()
                        .map(item -> item.withOutcome(Item.Outcome.OK, null))
                        .toList());
    }

    @Override
    public Response importToken(String imported) {
        return runCommand(List.of(), "SESSION", List.of(encodeText("IMPORT"), encodeText(imported)), _ -> List.of());
    }

    @Override
    public String exportToken() {
        return token;
    }

    @Override
    public void close() {
        try {
            connection.close();
        } catch (JedisConnectionException ignored) {
            // The socket is closed, although the node could not be sent the rest of a failed command.
        }
    }

    private List<byte[]> listArguments(List<Item> requests) {
        List<byte[]> arguments = new ArrayList<>();
        for (Item item : requests) {
            if (arguments.isEmpty() || Dataset.isString(item.key())) {
                arguments.add(encodeText(dataset.getRedisKey(item.key())));
            }
            if (!Dataset.isString(item.key())) {
                arguments.add(encodeText(Dataset.getSortKey(item.key())));
            }
            if (item.valueId() != Item.ABSENT) {
                arguments.add(dataset.createValue(item.key(), item.valueId()));
            }
        }
        return arguments;
    }

    private Response runCommand(
            List<Item> requests,
            String name,
            List<byte[]> arguments,
            Function<@Nullable Object, List<Item>> replyParser) {
        List<Object> replies;
        try {
            sendLogin();
            replies = switch (mode) {
                case TOKEN -> name.equals("SESSION") ? sendWithExport(name, arguments) : sendInRun(name, arguments);
                case CONNECTION -> sendWithExport(name, arguments);
                case SITE -> sendWithoutToken(name, arguments);
            };
        } catch (JedisConnectionException e) {
            return Response.createFailure(
                    requests, Item.Outcome.DISCONNECTED, Operation.DISCONNECTED + ": " + e.getMessage());
        }
        if (replies.get(1) instanceof JedisDataException failure) {
            return Response.createFailure(requests, Item.Outcome.DISCONNECTED, failure.getMessage());
        }
        token = decodeText(replies.get(1));
        // COUNT_UNKNOWN states that the write has taken effect, so it is checked as an acknowledged one.
        if (replies.getFirst() instanceof JedisDataException failure
                && !String.valueOf(failure.getMessage()).startsWith("COUNT_UNKNOWN")) {
            boolean isIndeterminate = String.valueOf(failure.getMessage()).contains(", indeterminate)");
            return Response.createFailure(
                    requests,
                    isIndeterminate ? Item.Outcome.INDETERMINATE : Item.Outcome.REJECTED,
                    failure.getMessage());
        }
        return new Response(replyParser.apply(replies.getFirst()), null);
    }

    /** Returns the command's reply and the token. */
    private List<Object> sendWithExport(String name, List<byte[]> arguments) {
        if (mode == SessionMode.TOKEN) {
            // SESSION RUN has added nothing to the connection's session.
            connection.sendCommand(() -> encodeText("SESSION"), "IMPORT", token);
        }
        connection.sendCommand(() -> encodeText(name), arguments.toArray(byte[][]::new));
        connection.sendCommand(() -> encodeText("SESSION"), "EXPORT");
        List<Object> replies = connection.getMany(mode == SessionMode.TOKEN ? 3 : 2);
        return replies.subList(replies.size() - 2, replies.size());
    }

    /** Returns the command's reply and the token. */
    private List<Object> sendInRun(String name, List<byte[]> arguments) {
        Stream<byte[]> prefix = Stream.of("RUN", token, Integer.toString(arguments.size() + 1), name)
                .map(RedisDriver::encodeText);
        connection.sendCommand(
                () -> encodeText("SESSION"),
                Stream.concat(prefix, arguments.stream()).toArray(byte[][]::new));
        Object reply = connection.getMany(1).getFirst();
        return reply instanceof List<?> tokenAndReplies
                ? Arrays.asList(((List<?>) tokenAndReplies.getLast()).getFirst(), tokenAndReplies.getFirst())
                : List.of(reply, encodeText(token));
    }

    /** Returns the command's reply and the unchanged token. */
    private List<Object> sendWithoutToken(String name, List<byte[]> arguments) {
        connection.sendCommand(() -> encodeText(name), arguments.toArray(byte[][]::new));
        return Arrays.asList(connection.getMany(1).getFirst(), encodeText(token));
    }

    /** A refused login shows in the history as the permanent error of the next command. */
    private void sendLogin() {
        if (pendingLogin != null) {
            connection.sendCommand(() -> encodeText("AUTH"), pendingLogin.user(), pendingLogin.password());
            pendingLogin = null;
            connection.getMany(1);
        }
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.UTF_8);
    }

    private static String decodeText(Object bytes) {
        return new String((byte[]) bytes, StandardCharsets.UTF_8);
    }
}

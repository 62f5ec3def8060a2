package io.causalkv.audit.transaction;

import io.causalkv.audit.transaction.Attempt.Outcome;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisDataException;

/** A Redis connection that uses {@code SESSION RUN} or the site's session. Only the latter can watch. */
final class RedisPartitionClient implements PartitionClient {
    private static final int TRANSACTIONS_PER_SCRIPT = 3;

    private final Function<String, Connection> connector;
    private final boolean usesToken;
    private String site;
    private String token = "";
    private boolean isWatching;
    private long transactionCount;
    private @Nullable Connection connection;

    RedisPartitionClient(Function<String, Connection> connector, String site, boolean usesToken) {
        this.connector = connector;
        this.site = site;
        this.usesToken = usesToken;
    }

    @Override
    public void moveToSite(String site) {
        this.site = site;
        close();
    }

    @Override
    public List<Long> runTransaction(int partition, List<Action> actions) {
        String key = formatKey(partition);
        List<List<Object>> commands = new ArrayList<>();
        for (Action action : actions) {
            commands.add(
                    switch (action.type()) {
                        case GET -> List.of("HGET", key, action.field());
                        case ADD -> List.of("HINCRBY", key, action.field(), action.operand());
                        case PUT -> List.of("HSET", key, action.field(), action.operand());
                        case DELETE -> List.of("HDEL", key, action.field());
                    });
        }
        if (!isWatching && actions.size() == 1 && actions.getFirst().type() == Action.Type.ADD) {
            return List.of(decodeValue(runCommands(commands)));
        }
        if (!isWatching && ++transactionCount % TRANSACTIONS_PER_SCRIPT == 0) {
            return decodeValues(runCommands(List.of(List.of("EVAL", formatScript(commands), 1, key))));
        }
        isWatching = false;
        commands.addFirst(List.of("MULTI"));
        commands.add(List.of("EXEC"));
        Object reply = runCommands(commands);
        if (reply == null) {
            throw new RequestFailure(Outcome.CONDITION_FALSE, null);
        }
        return decodeValues(reply);
    }

    @Override
    public long watchField(int partition, String field) {
        runCommands(List.of(List.of("WATCH", formatKey(partition))));
        isWatching = true;
        return readFields(partition, List.of(field)).getFirst();
    }

    @Override
    public List<Long> readFields(int partition, List<String> fields) {
        List<Object> command = new ArrayList<>(List.of("HMGET", formatKey(partition)));
        command.addAll(fields);
        return decodeValues(runCommands(List.of(command)));
    }

    @Override
    public Map<String, Long> scanFields(int partition) {
        List<?> pairs = castToList(runCommands(List.of(List.of("HGETALL", formatKey(partition)))));
        Map<String, Long> items = new HashMap<>();
        for (int index = 0; index < pairs.size(); index += 2) {
            String field = decodeText(pairs.get(index));
            if (field.startsWith(Ledger.ENTRY_PREFIX) || Ledger.FIELDS.contains(field)) {
                items.put(field, decodeValue(pairs.get(index + 1)));
            }
        }
        return items;
    }

    @Override
    public void putField(int partition, String field, long value) {
        runCommands(List.of(List.of("HSET", formatKey(partition), field, value)));
    }

    @Override
    public boolean putIfAbsent(int partition, String field, long value) {
        return decodeValue(runCommands(List.of(List.of("HSETNX", formatKey(partition), field, value)))) == 1;
    }

    @Override
    public void close() {
        try {
            if (connection != null) {
                connection.close();
            }
        } catch (JedisConnectionException ignored) {
            // The socket is closed, although the node could not be sent the rest of a failed command.
        }
        connection = null;
        isWatching = false;
    }

    /** Returns the reply to the last of {@code commands}. */
    private @Nullable Object runCommands(List<List<Object>> commands) {
        if (!usesToken) {
            return checkReply(sendPipeline(commands).getLast());
        }
        List<Object> call = new ArrayList<>(List.of("SESSION", "RUN", token));
        for (List<Object> command : commands) {
            call.add(command.size());
            call.addAll(command);
        }
        List<?> reply = castToList(checkReply(sendPipeline(List.of(call)).getLast()));
        token = decodeText(reply.getFirst());
        return checkReply(castToList(reply.getLast()).getLast());
    }

    private List<Object> sendPipeline(List<List<Object>> commands) {
        Outcome outcomeOfFailure = Outcome.REJECTED;
        try {
            if (connection == null) {
                connection = connector.apply(site);
            }
            outcomeOfFailure = Outcome.INDETERMINATE;
            for (List<Object> command : commands) {
                connection.sendCommand(
                        () -> command.getFirst().toString().getBytes(StandardCharsets.UTF_8),
                        command.stream().skip(1).map(Object::toString).toArray(String[]::new));
            }
            return connection.getMany(commands.size());
        } catch (JedisConnectionException e) {
            close();
            throw new RequestFailure(outcomeOfFailure, "DISCONNECTED: " + e.getMessage());
        }
    }

    private @Nullable Object checkReply(@Nullable Object reply) {
        if (reply instanceof JedisDataException error) {
            close();
            String message = String.valueOf(error.getMessage());
            throw new RequestFailure(
                    message.contains(", indeterminate)") ? Outcome.INDETERMINATE : Outcome.REJECTED,
                    message + (message.contains("(retryable") ? "" : " (permanent)"));
        }
        return reply;
    }

    private List<Long> decodeValues(@Nullable Object reply) {
        return castToList(reply).stream().map(this::decodeValue).toList();
    }

    private long decodeValue(@Nullable Object reply) {
        return switch (checkReply(reply)) {
            case null -> 0;
            case Long number -> number;
            case Object bytes -> Long.parseLong(decodeText(bytes));
        };
    }

    private static String decodeText(Object bytes) {
        return new String((byte[]) bytes, StandardCharsets.UTF_8);
    }

    private static List<?> castToList(@Nullable Object reply) {
        return (List<?>) Objects.requireNonNull(reply);
    }

    /** Returns a Lua script that replies as EXEC would. */
    private static String formatScript(List<List<Object>> commands) {
        return commands.stream()
                .map(command ->
                        command.stream().map(Object::toString).collect(Collectors.joining("','", "redis.call('", "')")))
                .collect(Collectors.joining(",", "return {", "}"));
    }

    private static String formatKey(int partition) {
        return PartitionClient.getKeyspace(partition) + "/" + PartitionClient.getPartitionKey(partition);
    }
}

package io.causalkv.audit.batch;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A Redis connection that uses {@code SESSION RUN} or the site's session. */
final class RedisItemClient implements ItemClient {
    private static final int TIMEOUT_MILLIS = 7_000;

    /** An error reply. */
    static final class ErrorReply extends IOException {
        private static final long serialVersionUID = 1;

        ErrorReply(String message) {
            super(message);
        }
    }

    private final Function<String, InetSocketAddress> addressSelector;
    private final boolean usesToken;
    private String site;
    private String token = "";
    private Socket socket = new Socket();

    RedisItemClient(Function<String, InetSocketAddress> addressSelector, String site, boolean usesToken) {
        this.addressSelector = addressSelector;
        this.site = site;
        this.usesToken = usesToken;
    }

    @Override
    public void moveToSite(String site) throws IOException {
        this.site = site;
        socket.close();
        socket = new Socket();
    }

    @Override
    public void writeItems(Map<Integer, Integer> values, Duration timeToLive) throws IOException {
        String key = formatKey(values.keySet().iterator().next());
        List<List<Object>> commands = new ArrayList<>();
        List<Object> puts = new ArrayList<>(List.of("HSET", key));
        List<Object> deletes = new ArrayList<>(List.of("HDEL", key));
        values.forEach((item, value) -> {
            if (ItemClient.getSortKey(item).isEmpty()) {
                commands.add(
                        timeToLive.isZero()
                                ? List.of("SET", key, value)
                                : List.of("SET", key, value, "PX", timeToLive.toMillis()));
            } else if (value == Call.ABSENT) {
                deletes.add(item);
            } else {
                puts.addAll(List.of(item, value));
            }
        });
        for (List<Object> command : List.of(puts, deletes)) {
            if (command.size() > 2) {
                commands.add(command);
            }
        }
        if (commands.size() > 1) {
            commands.addFirst(List.of("MULTI"));
            commands.add(List.of("EXEC"));
        }
        runCommands(commands);
    }

    @Override
    public Map<Integer, Integer> readItems(List<Integer> items) throws IOException {
        int first = items.getFirst();
        boolean isString = ItemClient.getSortKey(first).isEmpty();
        if (items.size() == 1) {
            List<Object> get = isString ? List.of("GET", formatKey(first)) : List.of("HGET", formatKey(first), first);
            return Map.of(first, ItemClient.parseValue(runCommands(List.of(get))));
        }
        List<Object> command = new ArrayList<>(isString ? List.of("MGET") : List.of("HMGET", formatKey(first)));
        items.forEach(item -> command.add(isString ? formatKey(item) : item));
        List<?> reply = castToList(runCommands(List.of(command)));
        Map<Integer, Integer> values = new TreeMap<>();
        for (int index = 0; index < items.size(); index++) {
            values.put(items.get(index), ItemClient.parseValue(reply.get(index)));
        }
        return values;
    }

    @Override
    public Map<Integer, Integer> scanFields(int partition) throws IOException {
        List<?> reply =
                castToList(runCommands(List.of(List.of("HGETALL", formatKey(partition * Call.ITEMS_PER_PARTITION)))));
        Map<Integer, Integer> values = new TreeMap<>();
        for (int index = 0; index < reply.size(); index += 2) {
            values.put(ItemClient.parseValue(reply.get(index)), ItemClient.parseValue(reply.get(index + 1)));
        }
        return values;
    }

    private static String formatKey(int item) {
        int partition = item / Call.ITEMS_PER_PARTITION;
        return ItemClient.getKeyspace(partition) + "/batch" + partition;
    }

    /** Returns the reply to the last of {@code commands}. */
    private @Nullable Object runCommands(List<List<Object>> commands) throws IOException {
        if (!usesToken) {
            return checkReply(sendPipeline(commands));
        }
        List<Object> call = new ArrayList<>(List.of("SESSION", "RUN", token));
        for (List<Object> command : commands) {
            call.add(command.size());
            call.addAll(command);
        }
        List<?> reply = castToList(checkReply(sendPipeline(List.of(call))));
        token = String.valueOf(reply.getFirst());
        return checkReply(castToList(reply.getLast()).getLast());
    }

    private @Nullable Object sendPipeline(List<List<Object>> commands) throws IOException {
        var request = new StringBuilder();
        for (List<Object> command : commands) {
            request.append("*" + command.size() + "\r\n");
            command.forEach(
                    argument -> request.append("$" + argument.toString().length() + "\r\n" + argument + "\r\n"));
        }
        try {
            if (!socket.isConnected()) {
                socket.connect(addressSelector.apply(site), TIMEOUT_MILLIS);
                socket.setSoTimeout(TIMEOUT_MILLIS);
            }
            socket.getOutputStream().write(request.toString().getBytes(StandardCharsets.UTF_8));
            var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
            Object reply = null;
            for (int index = 0; index < commands.size(); index++) {
                reply = readReply(reader);
            }
            return reply;
        } catch (IOException e) {
            moveToSite(site);
            throw e;
        }
    }

    /** Reads by lines, because no value or token contains a line break. */
    private static @Nullable Object readReply(BufferedReader reader) throws IOException {
        String line = readLine(reader);
        String payload = line.substring(1);
        return switch (line.charAt(0)) {
            case '-' -> new ErrorReply(payload);
            case '$' -> payload.equals("-1") ? null : readLine(reader);
            case '*' -> {
                List<@Nullable Object> elements = new ArrayList<>();
                for (int count = Integer.parseInt(payload); count > 0; count--) {
                    elements.add(readReply(reader));
                }
                yield elements;
            }
            default -> payload;
        };
    }

    private static String readLine(BufferedReader reader) throws IOException {
        String line = reader.readLine();
        if (line == null) {
            throw new EOFException("the node closed the connection");
        }
        return line;
    }

    private static @Nullable Object checkReply(@Nullable Object reply) throws ErrorReply {
        if (reply instanceof ErrorReply error) {
            throw error;
        }
        return reply;
    }

    private static List<?> castToList(@Nullable Object reply) {
        return (List<?>) Objects.requireNonNull(reply);
    }
}

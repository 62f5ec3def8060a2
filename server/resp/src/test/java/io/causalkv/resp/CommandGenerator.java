package io.causalkv.resp;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Generates Redis commands, with arguments separated by spaces, whose replies do not depend on the time at which they run. */
final class CommandGenerator {
    static final List<String> FIELDS = List.of("a", "b", "c");

    /** The Unix time, in seconds, of an expiry that deletes its key at once. */
    static final int PAST_TIME = 1;

    private static final long MIN_FUTURE_TIME = 4_000_000_000L;

    private final Random random;

    CommandGenerator(Random random) {
        this.random = random;
    }

    /** With {@code isPlainWrite}, it returns only commands that need no transaction. */
    String generateHashCommand(String key, boolean isPlainWrite) {
        return switch (random.nextInt(isPlainWrite ? 10 : 23)) {
            case 0, 1, 2 -> "HSET " + key + " " + generatePairs();
            case 3 -> "HMSET " + key + " " + generatePairs();
            case 4, 5, 6, 7, 8 -> "HDEL " + key + " " + String.join(" ", selectFields());
            case 9 -> selectElement(List.of("DEL ", "UNLINK ")) + key;
            case 10, 11 -> "HINCRBY " + key + " " + selectElement(FIELDS) + " " + generateValue();
            case 12 -> "HSETNX " + key + " " + selectElement(FIELDS) + " " + generateValue();
            case 13 -> selectElement(List.of("HGET ", "HEXISTS ")) + key + " " + selectElement(FIELDS);
            case 14 -> "HMGET " + key + " " + String.join(" ", FIELDS);
            case 15 -> "HLEN " + key;
            default -> generateKeyCommand(key);
        };
    }

    /** As {@link #generateHashCommand}, for a string. */
    String generateStringCommand(String key, boolean isPlainWrite) {
        return switch (random.nextInt(isPlainWrite ? 4 : 13)) {
            case 0, 1 -> "SET " + key + " " + generateValue();
            case 2 -> "SET " + key + " " + generateValue() + " EXAT " + generateFutureTime();
            case 3 -> "DEL " + key;
            case 4, 5 -> "INCRBY " + key + " " + generateValue();
            case 6 -> "SET " + key + " " + generateValue() + selectElement(List.of(" NX", " XX", " GET", " KEEPTTL"));
            case 7 -> "GETDEL " + key;
            case 8 -> "GET " + key;
            default -> generateKeyCommand(key);
        };
    }

    <T> T selectElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private String generateKeyCommand(String key) {
        return switch (random.nextInt(10)) {
            case 0, 1, 2, 3, 4 -> "EXPIREAT " + key + " " + generateFutureTime();
            case 5 ->
                "EXPIREAT " + key + " " + generateFutureTime() + selectElement(List.of(" NX", " XX", " GT", " LT"));
            case 6 -> "EXPIREAT " + key + " " + PAST_TIME;
            case 7 -> "PERSIST " + key;
            default -> selectElement(List.of("EXPIRETIME ", "EXISTS ", "TYPE ")) + key;
        };
    }

    private String generatePairs() {
        return String.join(
                " ",
                selectFields().stream()
                        .flatMap(field -> Stream.of(field, generateValue()))
                        .toList());
    }

    private List<String> selectFields() {
        var fields = new ArrayList<>(FIELDS);
        Collections.shuffle(fields, random);
        return fields.subList(0, 1 + random.nextInt(fields.size()));
    }

    private String generateValue() {
        return Integer.toString(1 + random.nextInt(999));
    }

    private long generateFutureTime() {
        return MIN_FUTURE_TIME + random.nextInt(1_000_000_000);
    }
}

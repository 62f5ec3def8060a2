package io.causalkv.resp;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.transaction.Condition;
import io.causalkv.core.wire.Fields;
import java.util.List;
import java.util.Set;

/** The options of SET or GETEX. */
final class SetOptions {
    private static final Set<String> SET_NAMES =
            Set.of("NX", "XX", "IFEQ", "GET", "KEEPTTL", "EX", "PX", "EXAT", "PXAT");
    private static final Set<String> GETEX_NAMES = Set.of("PERSIST", "EX", "PX", "EXAT", "PXAT");

    private final List<byte[]> arguments;
    private String conditionName = "";
    private int comparandIndex;
    private String expiryName = "";
    private int timeIndex;
    private boolean returnsValue;

    private SetOptions(List<byte[]> arguments, int firstIndex, Set<String> allowedNames) {
        this.arguments = arguments;
        for (int index = firstIndex; index < arguments.size(); index++) {
            String name = Arguments.toName(arguments.get(index));
            checkSyntax(allowedNames.contains(name));
            switch (name) {
                case "GET" -> returnsValue = true;
                case "NX", "XX", "IFEQ" -> {
                    conditionName = selectExclusiveOption(conditionName, name);
                    comparandIndex = name.equals("IFEQ") ? ++index : 0;
                }
                default -> {
                    expiryName = selectExclusiveOption(expiryName, name);
                    timeIndex = name.equals("KEEPTTL") || name.equals("PERSIST") ? 0 : ++index;
                }
            }
            checkSyntax(index < arguments.size());
        }
    }

    static SetOptions parseSet(List<byte[]> arguments) {
        return new SetOptions(arguments, 3, SET_NAMES);
    }

    static SetOptions parseGetex(List<byte[]> arguments) {
        return new SetOptions(arguments, 2, GETEX_NAMES);
    }

    /** Returns whether the write or its reply depends on the stored value. */
    boolean readsValue() {
        return returnsValue || !conditionName.isEmpty();
    }

    boolean returnsValue() {
        return returnsValue;
    }

    boolean keepsExpiry() {
        return expiryName.equals("KEEPTTL");
    }

    boolean hasUnixTime() {
        return timeIndex > 0 && ExpiryForm.valueOf(expiryName).isAbsolute();
    }

    Expiration computeExpiration(long wallOffsetMicros) {
        return timeIndex == 0
                ? Expiration.NEVER
                : ExpiryForm.valueOf(expiryName).parsePositiveTime(arguments, timeIndex, wallOffsetMicros);
    }

    List<Condition> listConditions(Key key) {
        return switch (conditionName) {
            case "NX" -> List.of(new Condition.Absent(key));
            case "XX" -> List.of(new Condition.Present(key));
            case "IFEQ" -> List.of(new Condition.ValueEquals(key, arguments.get(comparandIndex)));
            default -> List.of();
        };
    }

    private static String selectExclusiveOption(String previousName, String name) {
        checkSyntax(previousName.isEmpty() || previousName.equals(name));
        return name;
    }

    private static void checkSyntax(boolean isValid) {
        if (!isValid) {
            throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
        }
    }
}

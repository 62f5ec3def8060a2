package io.causalkv.resp;

import io.causalkv.core.ErrorCode;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A reply, in a form that is independent of the protocol version. */
sealed interface RespValue {
    /** A bound on the heap and on the encoding of one value, beyond its bytes. */
    int OVERHEAD_BYTES = 48;

    record Status(String text) implements RespValue {
        static final Status OK = new Status("OK");
    }

    /** An error reply. {@code code} is null for the errors of Redis's own syntax. */
    record ErrorReply(String text, @Nullable ErrorCode code) implements RespValue {}

    record Numeric(long value) implements RespValue {}

    @SuppressWarnings("ArrayRecordComponent")
    record Bulk(byte @Nullable [] bytes) implements RespValue {}

    /** A value of a type that only RESP3 has. {@code bytes} are its content in RESP3. */
    @SuppressWarnings("ArrayRecordComponent")
    record Typed(Type type, byte[] bytes) implements RespValue {
        /** Returns the bulk string that replaces it in RESP2. */
        byte[] toBulkBytes() {
            return type == Type.VERBATIM ? Arrays.copyOfRange(bytes, Math.min(4, bytes.length), bytes.length) : bytes;
        }
    }

    enum Type {
        DOUBLE,
        BIG_NUMBER,
        /** Text for a person to read, after three letters for its format and a colon. */
        VERBATIM
    }

    record Aggregate(Kind kind, List<RespValue> elements) implements RespValue {
        /** The reply of an EXEC whose watched key has changed. */
        static final Aggregate NULL_ARRAY = new Aggregate(Kind.NULL_ARRAY, List.of());
    }

    enum Kind {
        ARRAY,
        NULL_ARRAY,
        SET,
        /** The elements are keys and values in turn. */
        MAP,
        /** The elements are the replies to consecutive commands. */
        REPLIES
    }

    default long getByteCount() {
        return OVERHEAD_BYTES
                + switch (this) {
                    case Bulk bulk -> bulk.bytes == null ? 0 : bulk.bytes.length;
                    case ErrorReply error -> error.text.length();
                    case Typed typed -> typed.bytes.length;
                    case Status status -> status.text.length();
                    case Aggregate aggregate ->
                        aggregate.elements.stream()
                                .mapToLong(RespValue::getByteCount)
                                .sum();
                    case Numeric _ -> 0;
                };
    }

    static RespValue ofText(String text) {
        return new Bulk(text.getBytes(StandardCharsets.UTF_8));
    }

    static RespValue ofVerbatimText(String text) {
        return new Typed(Type.VERBATIM, ("txt:" + text).getBytes(StandardCharsets.UTF_8));
    }

    static ErrorReply ofError(String text) {
        return new ErrorReply(text, null);
    }

    static RespValue ofArray(List<RespValue> elements) {
        return new Aggregate(Kind.ARRAY, elements);
    }

    static RespValue ofMap(List<RespValue> keysAndValues) {
        return new Aggregate(Kind.MAP, keysAndValues);
    }
}

package io.causalkv.client.model;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.Key;
import io.causalkv.core.Utf8;
import java.io.ByteArrayOutputStream;
import java.util.HexFormat;

/** Parses the text form of a key, {@code keyspace[@home]/partition[/sort]}, which {@link Key#toString} produces. */
public final class KeyText {
    private KeyText() {}

    /** Parses a key. In any field, {@code %XX} stands for a byte; the sort key may also contain plain slashes. */
    public static Key parseKey(String text) {
        String[] fields = text.split("/", 3);
        if (fields.length < 2) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST, "key '%s' is not KEYSPACE[@HOME]/PARTITION[/SORT]".formatted(text));
        }
        String[] names = fields[0].split("@", 2);
        return Key.of(
                decodeName(names[0]),
                names.length == 2 ? decodeName(names[1]) : null,
                decodeField(fields[1]),
                decodeField(fields.length == 3 ? fields[2] : ""));
    }

    /** Returns the UTF-8 bytes of {@code field}, with each {@code %XX} replaced by its byte. */
    public static byte[] decodeField(String field) {
        byte[] input = Utf8.encodeText("key", field);
        var output = new ByteArrayOutputStream(input.length);
        int index = 0;
        while (index < input.length) {
            if (input[index] != '%') {
                output.write(input[index++]);
            } else if (index + 2 < input.length
                    && HexFormat.isHexDigit(input[index + 1])
                    && HexFormat.isHexDigit(input[index + 2])) {
                output.write(HexFormat.fromHexDigit(input[index + 1]) << 4 | HexFormat.fromHexDigit(input[index + 2]));
                index += 3;
            } else {
                throw new InvalidInputException(
                        ErrorCode.INVALID_REQUEST,
                        "'%s' has a %% without two hexadecimal digits; write a percent sign as %%25".formatted(field));
            }
        }
        return output.toByteArray();
    }

    private static String decodeName(String field) {
        return Utf8.decodeText("name '" + field + "'", decodeField(field));
    }
}

package io.causalkv.core;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Converts users' text to and from UTF-8. Unlike {@link String}, it never substitutes a character. */
public final class Utf8 {
    private Utf8() {}

    /** Throws {@link InvalidInputException}, which names {@code fieldName}, if {@code text} has no UTF-8 encoding. */
    public static byte[] encodeText(String fieldName, String text) {
        try {
            ByteBuffer bytes = StandardCharsets.UTF_8.newEncoder().encode(CharBuffer.wrap(text.toCharArray()));
            var encoded = new byte[bytes.remaining()];
            bytes.get(encoded);
            return encoded;
        } catch (CharacterCodingException e) {
            throw new InvalidInputException(
                    ErrorCode.INVALID_REQUEST, "the " + fieldName + " has an unpaired surrogate");
        }
    }

    /** Throws {@link InvalidInputException}, which names {@code fieldName}, if {@code bytes} are not UTF-8. */
    public static String decodeText(String fieldName, byte[] bytes) {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString();
        } catch (CharacterCodingException e) {
            throw new InvalidInputException(ErrorCode.INVALID_REQUEST, "the " + fieldName + " is not UTF-8");
        }
    }
}

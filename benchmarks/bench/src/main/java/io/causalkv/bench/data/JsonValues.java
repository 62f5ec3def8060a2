package io.causalkv.bench.data;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Generates product records: fixed field names, random numbers, and text of phrases with skewed frequencies. The tables are
 * calibrated so that blocks of records compress like two public sets of real ones; see journal/cold-main-job.md.
 */
final class JsonValues {
    private static final byte[] ID_PREFIX = encodeText("{\"id\":\"");
    private static final byte[] DESCRIPTION_PREFIX = encodeText("\",\"description\":\"");
    private static final byte[] SUFFIX = encodeText("\"}");
    private static final int ID_DIGITS = 16;

    /** The length of a record that has only its id and an empty description. */
    static final int MIN_BYTES = ID_PREFIX.length + ID_DIGITS + DESCRIPTION_PREFIX.length + SUFFIX.length;

    private static final String LETTERS = "eeeeettttaaaooooiiinnnsssrrrhhllddcumpfgwybvk";
    private static final int WORD_BITS = 11;
    private static final int PHRASE_BITS = 13;
    private static final int CATEGORY_BITS = 9;
    private static final int MAX_PHRASE_WORDS = 4;
    private static final byte[][] PHRASES;
    /** The fields that the products of one category share. */
    private static final byte[][] CATEGORIES;

    private static final byte[] NAME_PREFIX = encodeText("\",\"name\":\"");
    private static final byte[] PRICE_PREFIX = encodeText("\",\"currency\":\"EUR\",\"price\":\"");
    private static final byte[] IMAGE_PREFIX =
            encodeText("\",\"free_shipping\":true,\"image\":\"https://images.example.com/listings/");
    private static final HexFormat HEX = HexFormat.of();

    static {
        var random = new SplittableRandom(1);
        String[] words = new String[1 << WORD_BITS];
        Arrays.setAll(
                words,
                _ -> random.ints(2 + random.nextInt(7), 0, LETTERS.length())
                        .mapToObj(index -> LETTERS.substring(index, index + 1))
                        .collect(Collectors.joining()));
        PHRASES = new byte[1 << PHRASE_BITS][];
        Arrays.setAll(PHRASES, _ -> encodeText(joinWords(words, 1 + random.nextInt(MAX_PHRASE_WORDS), random) + " "));
        CATEGORIES = new byte[1 << CATEGORY_BITS][];
        Arrays.setAll(
                CATEGORIES,
                _ -> encodeText(
                        "\",\"brand\":\"%1$s\",\"categories\":[\"%2$s\",\"%3$s\"],\"category_path\":\"%2$s > %3$s"
                                .formatted(
                                        joinWords(words, 1, random),
                                        joinWords(words, 2, random),
                                        joinWords(words, 3, random))));
    }

    private final byte[] record;
    private final SplittableRandom random;
    private int offset;

    private JsonValues(int length, long seed) {
        record = new byte[length];
        random = new SplittableRandom(seed);
    }

    /** Returns a record of {@code length} bytes, at least {@link #MIN_BYTES}. Equal arguments give equal records. */
    static byte[] createRecord(int length, long writeId, long seed) {
        return new JsonValues(Math.max(MIN_BYTES, length), seed).writeFields(writeId);
    }

    /** Returns the {@code writeId} of a record, or 0 if {@code value} has none. */
    static long readWriteId(byte[] value) {
        String digits = value.length < MIN_BYTES
                ? ""
                : new String(value, ID_PREFIX.length, ID_DIGITS, StandardCharsets.US_ASCII);
        return digits.chars().allMatch(HexFormat::isHexDigit) ? HexFormat.fromHexDigitsToLong(digits) : 0;
    }

    private byte[] writeFields(long writeId) {
        appendBytes(ID_PREFIX);
        appendBytes(encodeText(HEX.toHexDigits(writeId)));
        appendField(NAME_PREFIX, PHRASES[drawRank(PHRASE_BITS, random)]);
        appendField(PRICE_PREFIX, encodeText(random.nextInt(1, 500) + ".99"));
        appendField(CATEGORIES[drawRank(CATEGORY_BITS, random)], new byte[0]);
        appendField(IMAGE_PREFIX, encodeText(random.nextInt(10_000_000) + ".jpg"));
        appendBytes(DESCRIPTION_PREFIX);
        while (offset < record.length - SUFFIX.length) {
            appendBytes(PHRASES[drawRank(PHRASE_BITS, random)]);
        }
        offset = record.length - SUFFIX.length;
        appendBytes(SUFFIX);
        return record;
    }

    /** Omits a field that does not fit. */
    private void appendField(byte[] prefix, byte[] contents) {
        if (offset + prefix.length + contents.length + DESCRIPTION_PREFIX.length + SUFFIX.length <= record.length) {
            appendBytes(prefix);
            appendBytes(contents);
        }
    }

    private void appendBytes(byte[] bytes) {
        int length = Math.min(bytes.length, record.length - offset);
        System.arraycopy(bytes, 0, record, offset, length);
        offset += length;
    }

    /** Returns a number below {@code 2^bitCount} whose probability is about inversely proportional to it. */
    private static int drawRank(int bitCount, SplittableRandom random) {
        int base = 1 << random.nextInt(bitCount);
        return base + random.nextInt(base);
    }

    private static String joinWords(String[] words, int count, SplittableRandom random) {
        return IntStream.range(0, count)
                .mapToObj(_ -> words[drawRank(WORD_BITS, random)])
                .collect(Collectors.joining(" "));
    }

    private static byte[] encodeText(String text) {
        return text.getBytes(StandardCharsets.US_ASCII);
    }
}

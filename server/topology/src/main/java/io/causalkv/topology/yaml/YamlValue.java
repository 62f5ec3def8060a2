package io.causalkv.topology.yaml;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;
import org.snakeyaml.engine.v2.nodes.Tag;

/**
 * A value of a YAML document, with its location. Every accessor throws {@link YamlException} if the value has another
 * type or is out of range. Ranges are inclusive. A key with no value counts as an empty mapping or list.
 */
public final class YamlValue {
    private static final Pattern NUMBER =
            Pattern.compile("[-+]?([0-9][0-9_]{0,40}(\\.[0-9]{0,40})?|\\.[0-9]{1,40})([eE][-+]?[0-9]{1,3})?");

    private final String sourceName;
    private final String path;
    private final Node node;
    /** The value's key if it has one, else the value: the node whose line errors report. */
    private final Node location;

    YamlValue(String sourceName, String path, Node node, Node location) {
        this.sourceName = sourceName;
        this.path = path;
        this.node = node;
        this.location = location;
    }

    /** Returns a mapping with fixed keys, and rejects any key that is not in {@code allowedKeys}. */
    public YamlMapping asMapping(String... allowedKeys) {
        List<String> allowed = List.of(allowedKeys);
        return new YamlMapping(this, asEntries("key", allowed), allowed);
    }

    /** Returns a mapping whose keys must be among {@code allowedKeys}; {@code noun} names a key in errors. */
    public SortedMap<String, YamlValue> asEntries(String noun, Collection<String> allowedKeys) {
        SortedMap<String, YamlValue> entries = asEntries();
        entries.forEach((key, value) -> {
            if (!allowedKeys.contains(key)) {
                throw createError(value.getLine(), Suggestions.describeUnknown(noun, key, allowedKeys));
            }
        });
        return entries;
    }

    /** Returns a mapping with arbitrary keys, sorted by key so that their order in the file has no effect. */
    public SortedMap<String, YamlValue> asEntries() {
        SortedMap<String, YamlValue> entries = new TreeMap<>();
        if (isNull()) {
            return entries;
        }
        if (!(node instanceof MappingNode mapping)) {
            throw createTypeError("a mapping");
        }
        for (NodeTuple tuple : mapping.getValue()) {
            Node keyNode = tuple.getKeyNode();
            String key = new YamlValue(sourceName, path, keyNode, keyNode).asString();
            String childPath = path.isEmpty() ? key : path + "." + key;
            var value = new YamlValue(sourceName, childPath, tuple.getValueNode(), keyNode);
            YamlValue previous = entries.put(key, value);
            if (previous != null) {
                throw createError(
                        value.getLine(),
                        String.format(
                                Locale.ROOT, "duplicate key '%s', first defined at line %d", key, previous.getLine()));
            }
        }
        return entries;
    }

    public List<YamlValue> asList() {
        List<YamlValue> elements = new ArrayList<>();
        if (isNull()) {
            return elements;
        }
        if (!(node instanceof SequenceNode sequence)) {
            throw createTypeError("a list");
        }
        for (Node element : sequence.getValue()) {
            elements.add(new YamlValue(
                    sourceName, String.format(Locale.ROOT, "%s[%d]", path, elements.size()), element, element));
        }
        return elements;
    }

    /** Returns the text of any scalar, as written. */
    public String asString() {
        return getScalarText("a string");
    }

    /** Returns a string that must be one of {@code choices}; {@code noun} names it in errors. */
    public String asChoice(String noun, Collection<String> choices) {
        String text = asString();
        if (!choices.contains(text)) {
            throw createError(Suggestions.describeUnknown(noun, text, choices));
        }
        return text;
    }

    /** Returns the constant whose name in lower case is this string. */
    public <E extends Enum<E>> E asEnum(Class<E> type) {
        E[] constants = type.getEnumConstants();
        List<String> names = Arrays.stream(constants)
                .map(constant -> constant.name().toLowerCase(Locale.ROOT))
                .toList();
        return constants[names.indexOf(asChoice("value", names))];
    }

    public boolean asBoolean() {
        return switch (getScalarText("true or false")) {
            case "true", "True", "TRUE" -> true;
            case "false", "False", "FALSE" -> false;
            default -> throw createTypeError("true or false");
        };
    }

    public int asInt(int minimum, int maximum) {
        return (int) asLong(minimum, maximum);
    }

    /** Returns an integer, which may be written as {@code 1000000}, {@code 1_000_000} or {@code 1e6}. */
    public long asLong(long minimum, long maximum) {
        BigDecimal number = parseNumber("an integer");
        if (number.stripTrailingZeros().scale() > 0) {
            throw createTypeError("an integer");
        }
        checkRange(number, BigDecimal.valueOf(minimum), BigDecimal.valueOf(maximum));
        return number.longValueExact();
    }

    /** Returns a finite number. Both bounds must be finite. */
    public double asDouble(double minimum, double maximum) {
        BigDecimal number = parseNumber("a number");
        checkRange(number, BigDecimal.valueOf(minimum), BigDecimal.valueOf(maximum));
        return number.doubleValue();
    }

    public boolean isList() {
        return node instanceof SequenceNode;
    }

    /** Returns the line of the value, or of its key, counted from 1. */
    public int getLine() {
        return location.getStartMark().map(Mark::getLine).orElse(0) + 1;
    }

    /** Returns an exception that reports {@code cause} at this value, for the caller's own checks. */
    public YamlException createError(String cause) {
        return createError(getLine(), cause);
    }

    private YamlException createError(int line, String cause) {
        return new YamlException(sourceName, line, path.isEmpty() ? cause : path + ": " + cause);
    }

    private boolean isNull() {
        return node instanceof ScalarNode && node.getTag().equals(Tag.NULL);
    }

    private String getScalarText(String expectedType) {
        if (isNull() || !(node instanceof ScalarNode scalar)) {
            throw createTypeError(expectedType);
        }
        return scalar.getValue();
    }

    private BigDecimal parseNumber(String expectedType) {
        String text = getScalarText(expectedType);
        if (!NUMBER.matcher(text).matches()) {
            throw createTypeError(expectedType);
        }
        return new BigDecimal(text.replace("_", ""));
    }

    private void checkRange(BigDecimal number, BigDecimal minimum, BigDecimal maximum) {
        boolean tooLow = number.compareTo(minimum) < 0;
        if (tooLow || number.compareTo(maximum) > 0) {
            String bound = (tooLow ? minimum : maximum).stripTrailingZeros().toPlainString();
            throw createError(
                    "%s is %s of %s".formatted(asString(), tooLow ? "below the minimum" : "above the maximum", bound));
        }
    }

    private YamlException createTypeError(String expectedType) {
        String actual = switch (node) {
            case ScalarNode scalar -> isNull() ? "no value" : "'" + scalar.getValue() + "'";
            case SequenceNode sequence -> "a list";
            default -> "a mapping";
        };
        return createError("expected %s, found %s".formatted(expectedType, actual));
    }
}

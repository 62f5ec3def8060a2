package io.causalkv.topology.yaml;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A mapping with fixed keys, all of which are known to be allowed and distinct. */
public final class YamlMapping {
    private final YamlValue owner;
    private final Map<String, YamlValue> entries;
    private final List<String> allowedKeys;

    YamlMapping(YamlValue owner, Map<String, YamlValue> entries, List<String> allowedKeys) {
        this.owner = owner;
        this.entries = entries;
        this.allowedKeys = allowedKeys;
    }

    /**
     * Returns the value of a required key.
     *
     * @throws YamlException if the key is missing
     */
    public YamlValue getValue(String key) {
        return findValue(key).orElseThrow(() -> createError("missing key '%s'".formatted(key)));
    }

    /** Returns the value of an optional key. */
    public Optional<YamlValue> findValue(String key) {
        if (!allowedKeys.contains(key)) {
            throw new IllegalStateException("key=%s is not among allowedKeys=%s".formatted(key, allowedKeys));
        }
        return Optional.ofNullable(entries.get(key));
    }

    public String getString(String key, String defaultValue) {
        return findValue(key).map(YamlValue::asString).orElse(defaultValue);
    }

    public boolean getBoolean(String key, boolean defaultValue) {
        return findValue(key).map(YamlValue::asBoolean).orElse(defaultValue);
    }

    public int getInt(String key, int minimum, int maximum, int defaultValue) {
        return findValue(key).map(value -> value.asInt(minimum, maximum)).orElse(defaultValue);
    }

    public long getLong(String key, long minimum, long maximum, long defaultValue) {
        return findValue(key).map(value -> value.asLong(minimum, maximum)).orElse(defaultValue);
    }

    public double getDouble(String key, double minimum, double maximum, double defaultValue) {
        return findValue(key).map(value -> value.asDouble(minimum, maximum)).orElse(defaultValue);
    }

    /** Returns the elements of an optional list, or none if the key is missing. */
    public List<YamlValue> getList(String key) {
        return findValue(key).map(YamlValue::asList).orElse(List.of());
    }

    /** Returns an exception that reports {@code cause} at this mapping, for the caller's own checks. */
    public YamlException createError(String cause) {
        return owner.createError(cause);
    }
}

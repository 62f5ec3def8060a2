package io.causalkv.server.config;

import io.causalkv.topology.yaml.YamlMapping;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Maps a record of integers, durations and booleans to a section of a file. A key is the name of a component in
 * snake_case, with the suffix {@code _millis} for a duration.
 */
final class RecordSection<T extends Record> {
    /** Keeps sums and conversions to nanoseconds from overflowing. */
    private static final long MAX_LONG_VALUE = 1L << 42;

    private final Class<T> type;
    private final List<RecordComponent> components;
    private final Set<String> keysThatAllowZero;

    RecordSection(Class<T> type, String... keysThatAllowZero) {
        this.type = type;
        this.keysThatAllowZero = Set.of(keysThatAllowZero);
        components = List.of(type.getRecordComponents());
    }

    /** Returns the keys of the record, followed by {@code extraKeys}. */
    String[] listKeys(String... extraKeys) {
        return Stream.concat(components.stream().map(RecordSection::getKey), Arrays.stream(extraKeys))
                .toArray(String[]::new);
    }

    T parseRecord(YamlMapping section, T defaults) {
        Object[] values = components.stream()
                .map(component -> parseComponent(section, component, defaults))
                .toArray();
        try {
            return type.getConstructor(
                            components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new))
                    .newInstance(values);
        } catch (InvocationTargetException e) {
            throw section.createError(String.valueOf(e.getTargetException().getMessage()));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(type + " has no public canonical constructor", e);
        }
    }

    /** Returns the values of {@code record} that differ from {@code defaults}, and those of {@code requiredKeys}, by key. */
    Map<String, Object> formatChanges(T record, T defaults, Set<String> requiredKeys) {
        var changes = new LinkedHashMap<String, Object>();
        for (RecordComponent component : components) {
            Object value = readComponent(component, record);
            if (requiredKeys.contains(getKey(component)) || !value.equals(readComponent(component, defaults))) {
                changes.put(getKey(component), value);
            }
        }
        return changes;
    }

    private Object parseComponent(YamlMapping section, RecordComponent component, T defaults) {
        String key = getKey(component);
        Object defaultValue = readComponent(component, defaults);
        if (defaultValue instanceof Boolean flag) {
            return section.getBoolean(key, flag);
        }
        boolean isInt = component.getType() == int.class;
        long value = section.getLong(
                key,
                keysThatAllowZero.contains(key) ? 0 : 1,
                isInt ? Integer.MAX_VALUE : MAX_LONG_VALUE,
                ((Number) defaultValue).longValue());
        if (isInt) {
            return (int) value;
        }
        return component.getType() == Duration.class ? Duration.ofMillis(value) : (Object) value;
    }

    private static Object readComponent(RecordComponent component, Record record) {
        try {
            Object value = component.getAccessor().invoke(record);
            return value instanceof Duration duration ? duration.toMillis() : value;
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(component + " has no public accessor", e);
        }
    }

    private static String getKey(RecordComponent component) {
        return component.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT)
                + (component.getType() == Duration.class ? "_millis" : "");
    }
}

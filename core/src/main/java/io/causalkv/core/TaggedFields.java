package io.causalkv.core;

import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Optional integer fields of a stored or transmitted record. An absent field is 0, and a node keeps the fields whose tags
 * it does not know, so a new field needs no new format. A tag is never reused.
 */
public record TaggedFields(SortedMap<Integer, Long> valuesByTag) {
    public static final TaggedFields EMPTY = new TaggedFields(Collections.emptySortedMap());

    public TaggedFields {
        var copy = new TreeMap<>(valuesByTag);
        copy.values().removeIf(value -> value == 0);
        valuesByTag = Collections.unmodifiableSortedMap(copy);
    }

    public boolean isEmpty() {
        return valuesByTag.isEmpty();
    }

    public long getValue(int tag) {
        return valuesByTag.getOrDefault(tag, 0L);
    }

    public TaggedFields withValue(int tag, long value) {
        var changed = new TreeMap<>(valuesByTag);
        changed.put(tag, value);
        return new TaggedFields(changed);
    }
}

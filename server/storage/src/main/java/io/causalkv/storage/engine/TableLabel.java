package io.causalkv.storage.engine;

import io.causalkv.core.map.LocatorRanges;

/**
 * The property in which the table of a flush records the locator of its last row. That row shares a block with index entries, so
 * no key of the table's index or of the manifest bounds it, and damage to the block would cost all higher ranges.
 */
final class TableLabel {
    /** The label of a table whose rows may have any locator. */
    static final String NONE = "";

    /** Other tables have the host's name in the property, which cannot contain a colon. */
    private static final String PREFIX = "last-locator:";

    private TableLabel() {}

    static String formatLabel(long lastLocator) {
        return PREFIX + lastLocator;
    }

    /** Returns ranges that contain every row of a table with {@code label}. */
    static LocatorRanges parseRowRanges(String label) {
        return label.startsWith(PREFIX)
                ? LocatorRanges.between(0, Long.parseLong(label.substring(PREFIX.length())))
                : LocatorRanges.FULL;
    }
}

package io.causalkv.audit.batch;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads and writes the items of {@link Call#values} in one session. */
interface ItemClient {
    /** Continues the session at {@code site}, on a new connection. */
    void moveToSite(String site) throws IOException;

    /** Writes items of one partition atomically. A {@code timeToLive} of zero means none. */
    void writeItems(Map<Integer, Integer> values, Duration timeToLive) throws IOException;

    /** Reads one snapshot of {@code items}, which are either strings or fields of one partition. */
    Map<Integer, Integer> readItems(List<Integer> items) throws IOException;

    /** Returns the fields of {@code partition} that exist. */
    Map<Integer, Integer> scanFields(int partition) throws IOException;

    static String getKeyspace(int partition) {
        return partition % 3 == 0 ? "messages" : "listings";
    }

    static String getSortKey(int item) {
        return item % Call.ITEMS_PER_PARTITION == 0 ? "" : Integer.toString(item);
    }

    static int parseValue(@Nullable Object text) {
        return text == null ? Call.ABSENT : Integer.parseInt(text.toString());
    }
}

package io.causalkv.audit.check;

import io.causalkv.audit.history.HistoryClock;
import io.causalkv.audit.history.Item;
import io.causalkv.audit.history.Operation;
import io.causalkv.core.Version;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A put or delete, with what the whole history reveals about it. */
final class Write {
    final Operation operation;
    final Item item;
    /** From the reply to the write, or to any read that returned it. */
    @Nullable
    Version version;
    /** The session's vector clock before the write. It is empty until the checker reaches the write's start. */
    int[] clock = {};

    Write(Operation operation, Item item) {
        this.operation = operation;
        this.item = item;
        version = item.version();
    }

    boolean isDelete() {
        return item.valueId() == Item.ABSENT;
    }

    boolean hasStarted() {
        return clock.length > 0;
    }

    /** Returns whether this write must win over {@code other}: by causal order, or by version. */
    boolean supersedesWrite(Write other) {
        return followsWrite(other) || (other.version != null && isNewerThan(other.version));
    }

    boolean isNewerThan(Version other) {
        return version != null && version.isNewerThan(other);
    }

    /** Returns whether {@code other} had completed in the causal past of this write. */
    boolean followsWrite(Write other) {
        int session = other.operation.session();
        return other.item.outcome() != Item.Outcome.DISCONNECTED && clock[session] > other.clock[session];
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "%s %d (session %d, %s at %s, %s, completed %s, %s)",
                isDelete() ? "delete" : "put",
                item.valueId(),
                operation.session(),
                operation.protocol(),
                operation.site(),
                item.outcome(),
                HistoryClock.formatTime(operation.endMicros()),
                version);
    }
}

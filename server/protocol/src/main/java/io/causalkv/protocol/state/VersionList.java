package io.causalkv.protocol.state;

import io.causalkv.core.Key;
import org.jspecify.annotations.Nullable;

/** The committed, unsettled writes whose keys share one locator, oldest version first. */
public final class VersionList {
    private final SlidingList<UnsettledWrite> writes = new SlidingList<>();
    /** The key of all writes, or null once two keys have shared the locator. */
    private @Nullable Key commonKey;

    public int size() {
        return writes.size();
    }

    public UnsettledWrite get(int index) {
        return writes.get(index);
    }

    /** Returns whether the write at {@code index} is a version of {@code key}. */
    public boolean hasKey(int index, Key key) {
        return key.equals(commonKey != null ? commonKey : get(index).getKey());
    }

    boolean hasOneKey() {
        return commonKey != null;
    }

    /** Returns the first index whose version has a timestamp above {@code timestamp}, or the size. */
    public int findFirstAbove(long timestamp) {
        return writes.findFirstAbove(timestamp);
    }

    /** Returns the version that follows {@code write} if that is the oldest and both have one key, or else null. */
    @Nullable
    UnsettledWrite findSuccessor(UnsettledWrite write) {
        return commonKey != null && size() > 1 && get(0) == write ? get(1) : null;
    }

    void addWrite(UnsettledWrite write) {
        if (size() == 0) {
            commonKey = write.getKey();
        } else if (!write.getKey().equals(commonKey)) {
            commonKey = null;
        }
        long timestamp = write.getTimestamp();
        int index = findFirstAbove(timestamp);
        while (index > 0
                && writes.getSortKey(index - 1) == timestamp
                && get(index - 1).isNewerThan(write)) {
            index--;
        }
        writes.insert(index, timestamp, write);
    }

    void removeWrite(UnsettledWrite write) {
        int index = get(0) == write ? 0 : findFirstAbove(write.getTimestamp() - 1);
        while (get(index) != write) {
            index++;
        }
        writes.remove(index);
    }
}

package io.causalkv.protocol.state;

import io.causalkv.core.Key;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys of one stream's most recently settled writes. A transfer to a replica that lacks only those reads them by
 * key, in a time that does not depend on the size of the store. See journal/fault-targets.md.
 */
public final class SettledKeys {
    static final int MAX_KEY_COUNT = 4096;

    private static final int KEY_OVERHEAD_BYTES = 64;
    private static final long MIN_BYTE_LIMIT = 32 << 10;

    private record SettledKey(long position, Key key) {}

    private final List<SettledKey> keys = new ArrayList<>();
    /** Every settled write above this position is in {@link #keys}. */
    private long unlistedBound;

    private long byteCount;
    private long maxBytes = Long.MAX_VALUE;
    private boolean recording;

    /** Returns whether every settled write above {@code position} is recorded. */
    public boolean hasAllKeysAbove(long position) {
        return position >= unlistedBound;
    }

    /** Returns the keys of the recorded writes above {@code afterPosition}, up to {@code lastPosition}. */
    public List<Key> listKeys(long afterPosition, long lastPosition) {
        return keys.stream()
                .filter(settled -> settled.position > afterPosition && settled.position <= lastPosition)
                .map(SettledKey::key)
                .toList();
    }

    /** Starts or stops recording. It lengthens the keys' lifetime, so it is off while all replicas are live. */
    void setRecording(boolean value) {
        if (recording && !value) {
            discardKeys();
        }
        recording = value;
    }

    void setMaxBytes(long value) {
        maxBytes = Math.max(MIN_BYTE_LIMIT, value);
    }

    void addWrite(long position, Key key) {
        if (!recording) {
            raiseUnlistedBound(position);
            return;
        }
        if (keys.size() == MAX_KEY_COUNT || byteCount >= maxBytes) {
            discardKeys();
        }
        keys.add(new SettledKey(position, key));
        byteCount += KEY_OVERHEAD_BYTES + key.getEncoded().length;
    }

    /** Declares that writes up to {@code position} may have settled without a call of {@link #addWrite}. */
    void raiseUnlistedBound(long position) {
        unlistedBound = Math.max(unlistedBound, position);
    }

    private void discardKeys() {
        keys.forEach(settled -> raiseUnlistedBound(settled.position));
        keys.clear();
        byteCount = 0;
    }
}

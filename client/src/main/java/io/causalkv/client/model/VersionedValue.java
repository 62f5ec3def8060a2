package io.causalkv.client.model;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;

/** A put whose version is given, as in an import or a restore. */
@SuppressWarnings("ArrayRecordComponent")
public record VersionedValue(Key key, Version version, byte[] value, long expiry) implements Versioned {
    /** Creates a value that never expires. */
    public VersionedValue(Key key, Version version, byte[] value) {
        this(key, version, value, NO_EXPIRY);
    }
}

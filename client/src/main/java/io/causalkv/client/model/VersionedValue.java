package io.causalkv.client.model;

import io.causalkv.core.Key;
import io.causalkv.core.Version;

/** A put whose version is given, as in an import or a restore. */
@SuppressWarnings("ArrayRecordComponent")
public record VersionedValue(Key key, Version version, byte[] value) {}

package io.causalkv.client.engine;

/** Which keys an engine serves from its cache. */
public enum CacheMode {
    OFF,
    /** The keys that the engine reads often, and many times for each write. */
    HOT_KEYS,
    /** Every key from its first read, which costs more requests than it saves. It exposes the cache to fault tests. */
    ALL_KEYS
}

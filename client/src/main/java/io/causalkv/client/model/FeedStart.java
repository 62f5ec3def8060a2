package io.causalkv.client.model;

/** Where a new cursor of a change feed starts. */
public enum FeedStart {
    /** It delivers the writes that begin after it has been opened, and possibly some earlier ones. */
    NOW,
    /** It first delivers every item of the keyspace. An empty mirror that applies all changes then equals the keyspace. */
    FULL_COPY
}

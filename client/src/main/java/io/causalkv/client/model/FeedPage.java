package io.causalkv.client.model;

import java.util.List;

/**
 * Changes of a keyspace. Apply them in order, and only then save {@code cursor}.
 *
 * @param changes the current state of keys that have changed. The value is null if the key is deleted or has expired
 * @param isCaughtUp whether no shard had further changes, so that the consumer should pause before it reads again
 * @param failures one for each shard that could not be read. Its part of the cursor is unchanged, so no change is lost
 */
public record FeedPage(List<ReadResult> changes, FeedCursor cursor, boolean isCaughtUp, List<Failure> failures) {}

package io.causalkv.core.map;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import java.util.Map;
import java.util.stream.Collectors;

/** The {@link FeedRetention} of each keyspace of one map, by tag. Immutable. */
public record FeedRetentions(Map<Integer, FeedRetention> retentionsByTag, long maxMicros) {
    private static final FeedRetention NO_FEED = new FeedRetention(0, 0);

    public static FeedRetentions of(ClusterMap map) {
        Map<Integer, FeedRetention> retentionsByTag = map.getKeyspaces().stream()
                .collect(Collectors.toUnmodifiableMap(
                        Keyspace::getTag, keyspace -> FeedRetention.fromSettings(keyspace.settings())));
        return new FeedRetentions(
                retentionsByTag,
                retentionsByTag.values().stream()
                        .mapToLong(FeedRetention::getMicros)
                        .max()
                        .orElse(0));
    }

    public FeedRetention getRetention(Key key) {
        if (maxMicros == 0) {
            return NO_FEED;
        }
        FeedRetention listed = retentionsByTag.get(Locator.getKeyspaceTag(key.getLocator()));
        return listed != null ? listed : retentionsByTag.getOrDefault(Keyspace.DEFAULT_TAG, NO_FEED);
    }
}

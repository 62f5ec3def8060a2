package io.causalkv.protocol.request;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a request whose locators are outside the keyspace that it names. Rights and settings follow the name, while shards and
 * rows follow the locators. A write must also have a {@linkplain Key#isWellFormed well-formed} key, which its service checks.
 */
public final class KeyValidator {
    private KeyValidator() {}

    /** Returns the refusal of {@code request}, or null if it is valid. */
    public static @Nullable Reply validateRequest(Request request) {
        boolean isValid = switch (request) {
            case Request.Get get -> isInOwnKeyspace(get.key());
            case Request.Scan scan -> isInOwnKeyspace(scan.range().start());
            case Request.Write write -> isInOwnKeyspace(write.key());
            case Request.Transact transact -> isInOwnKeyspace(transact.key());
            case Request.ReadChanges read -> isInOwnKeyspace(read.key());
            case Request.ListPartitions listing -> isInOwnKeyspace(listing);
            case Request.Compact _, Request.Hello _, Request.Ping _, Request.FetchMap _, Request.Admin _ -> true;
        };
        return isValid
                ? null
                : Refusal.of(ErrorCode.INVALID_REQUEST, "a locator of the request does not match its keyspace")
                        .toReply(request);
    }

    private static boolean isInOwnKeyspace(Key key) {
        return Locator.getKeyspaceTag(key.getLocator()) == key.computeKeyspaceTag();
    }

    /** An empty name stands for all keyspaces, and needs the right on all. A start above the last locator selects nothing. */
    private static boolean isInOwnKeyspace(Request.ListPartitions listing) {
        int tag = listing.key().computeKeyspaceTag();
        return listing.key().getKeyspace().isEmpty()
                || (isInOwnKeyspace(listing.key())
                        && Locator.getKeyspaceTag(listing.start().getLocator()) >= tag
                        && Locator.getKeyspaceTag(listing.lastLocator()) <= tag);
    }
}

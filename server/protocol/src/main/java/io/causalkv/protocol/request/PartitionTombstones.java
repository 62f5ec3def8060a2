package io.causalkv.protocol.request;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.Version;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.backup.PurgeHolds;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.state.Replica;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.function.Consumer;

/**
 * Makes an imported item lose to a later deletion of its whole partition, which could not name the item.
 *
 * <p>Such a deletion leaves an ordinary tombstone at a reserved sort key. The origin of an imported item reads that key
 * first, and writes a tombstone instead of the value if the deletion is newer.
 */
public final class PartitionTombstones {
    /** Not valid UTF-8, so it is no text key, and neither is any prefix of it. */
    private static final byte[] SORT_KEY = HexFormat.of().parseHex("fffe9d41c7e2086b");

    private final LocalNode node;
    private final PurgeHolds holds;
    private final ReadAdmission admission;
    private final GetService gets;
    private final WriteService writes;

    public PartitionTombstones(
            LocalNode node, PurgeHolds holds, ReadAdmission admission, GetService gets, WriteService writes) {
        this.node = node;
        this.holds = holds;
        this.admission = admission;
        this.gets = gets;
        this.writes = writes;
    }

    /** Returns the key of the tombstone for the partition of {@code key}. Its sort key is cut to the room that is left. */
    public static Key createKey(Key key) {
        int freeBytes = Limits.MAX_KEY_BYTES - key.getPartitionKey().length;
        return key.withSortKey(Arrays.copyOf(SORT_KEY, Math.min(SORT_KEY.length, freeBytes)));
    }

    /** Passes {@code request} to the {@link WriteService}, after a check if it is imported. */
    public void handleWrite(Request.Write request, Consumer<Reply> onReply) {
        Key key = request.key();
        if (!holds.isImported(request.version())
                || request.value() == null
                || !key.isWellFormed()
                || key.getSortKey().length == 0) {
            writes.handleWrite(request, onReply);
            return;
        }
        var get = new Request.Get(request.id(), createKey(key), Context.EMPTY, Request.ReadMode.LATEST, true, false);
        gets.handleGet(get, reply -> {
            if (reply instanceof Reply.Failure failure && !isLost(key, failure)) {
                onReply.accept(new Reply.Failure(request.id(), failure.code(), failure.message()));
            } else {
                writes.handleWrite(isSuperseded(request, reply) ? toDelete(request) : request, onReply);
            }
        });
    }

    /** A restore must be able to fill what all replicas have lost, including any tombstone. */
    private boolean isLost(Key key, Reply.Failure failure) {
        Replica replica = node.state().findReplicaByLocator(key.getLocator());
        return failure.code() == ErrorCode.DATA_LOST
                || (replica != null && admission.isInLostRange(replica, key.getLocator()));
    }

    private static boolean isSuperseded(Request.Write request, Reply reply) {
        return reply instanceof Reply.Value stored
                && stored.value() == null
                && stored.version() != null
                && stored.version().isNewerThan(request.version());
    }

    /** The version stays inside the import's hold, and wins over the value that another attempt may have written. */
    private static Request.Write toDelete(Request.Write request) {
        var version = new Version(request.version().timestamp(), Long.MAX_VALUE);
        return new Request.Write(request.id(), request.key(), null, version, request.context());
    }
}

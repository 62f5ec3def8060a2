package io.causalkv.protocol.witness;

import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps the lists that {@link ChangeRecorder}s send, and passes them to a replica once their senders are down. */
final class ChangeListHolder {
    private static final int MAX_LIST_COUNT = 32;
    /** A sender that is up and has been silent for this many failure timeouts has ended its list. */
    private static final int EXPIRY_TIMEOUTS = 3;

    private record Source(int shardId, int senderId) {}

    private static final class KeptList {
        private final List<Dot> dots = new ArrayList<>();
        private PeerMessage.ChangeList lastPart;
        private long heardAtMicros;

        KeptList(PeerMessage.ChangeList firstPart) {
            lastPart = firstPart;
        }
    }

    private final LocalNode node;
    private final Map<Source, KeptList> listsBySource = new LinkedHashMap<>();
    /** The sources that have been asked for a whole list since the last call of {@link #removeEndedLists}. */
    private final Set<Source> askedSources = new HashSet<>();

    ChangeListHolder(LocalNode node) {
        this.node = node;
    }

    void handlePart(int senderId, PeerMessage.ChangeList part) {
        var source = new Source(part.shardId(), senderId);
        KeptList list = listsBySource.get(source);
        if (list == null && listsBySource.size() >= MAX_LIST_COUNT) {
            return;
        }
        // The parts so far remain a valid list of a shorter period.
        if (!hasRoomFor(list, part)) {
            return;
        }
        if (part.offset() == 0) {
            list = new KeptList(part);
            listsBySource.put(source, list);
        }
        if (list != null && list.lastPart.listId() == part.listId() && list.dots.size() == part.offset()) {
            list.dots.addAll(part.dots());
            list.lastPart = part.withDots(List.of());
            list.heardAtMicros = node.getMonotonicMicros();
        } else if (askedSources.add(source)) {
            node.sendMessage(senderId, new PeerMessage.ChangeListRequest(part.shardId(), List.of()));
        }
    }

    /** Returns whether the whole list that ends with {@code part} fits in place of {@code replaced}. */
    private boolean hasRoomFor(@Nullable KeptList replaced, PeerMessage.ChangeList part) {
        long dotCount = (long) part.offset() + part.dots().size() - (replaced == null ? 0 : replaced.dots.size());
        for (KeptList list : listsBySource.values()) {
            dotCount += list.dots.size();
        }
        return dotCount
                <= Math.max(
                        ChangeListBuilder.MAX_DOT_COUNT,
                        node.config().maxUnsettledBytes() / ChangeListBuilder.BUDGET_BYTES_PER_DOT);
    }

    void handleRequest(int senderId, PeerMessage.ChangeListRequest request) {
        listsBySource.forEach((source, list) -> {
            if (source.shardId == request.shardId()
                    && !request.knownListIds().contains(list.lastPart.listId())
                    && node.getMonotonicMicros() - list.heardAtMicros > node.getTimeoutMicros() / 2) {
                node.sendMessage(senderId, list.lastPart.withDots(List.copyOf(list.dots)));
            }
        });
    }

    /** Call about once a failure timeout. */
    void removeEndedLists(NodeSet reportingNodes) {
        askedSources.clear();
        listsBySource
                .entrySet()
                .removeIf(entry -> reportingNodes.contains(entry.getKey().senderId)
                        && node.getMonotonicMicros() - entry.getValue().heardAtMicros
                                > EXPIRY_TIMEOUTS * node.getTimeoutMicros());
    }
}

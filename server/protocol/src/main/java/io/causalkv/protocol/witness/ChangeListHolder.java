package io.causalkv.protocol.witness;

import io.causalkv.core.context.Dot;
import io.causalkv.core.context.NodeSet;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Keeps the lists that {@link ChangeRecorder}s send, and passes them to a replica once their senders are down. */
final class ChangeListHolder {
    private static final int MAX_LIST_COUNT = 32;
    /** A sender that is up and has been silent for this many failure timeouts has ended its list. */
    private static final int EXPIRY_TIMEOUTS = 3;

    private record Source(int shardId, int senderId) {}

    private static final class KeptList {
        private final List<Dot> dots = new ArrayList<>();
        private Map<Integer, ArrayDeque<Dot>> undecidedDotsByOrigin = new TreeMap<>();
        private PeerMessage.ChangeList lastPart;
        private long partNumber;
        private long heardAtMicros;

        KeptList(PeerMessage.ChangeList firstPart) {
            lastPart = firstPart;
        }

        boolean isContinuedBy(PeerMessage.ChangeList part) {
            PeerMessage.ListContinuation continuation = part.continuation();
            return lastPart.listId() == part.listId()
                    && dots.size() == part.offset()
                    && (listKeptRanges(part).isEmpty()
                            || (continuation != null && continuation.partNumber() == partNumber + 1));
        }

        void addPart(PeerMessage.ChangeList part) {
            dots.addAll(part.dots());
            var keptDotsByOrigin = new TreeMap<Integer, ArrayDeque<Dot>>();
            for (PeerMessage.StreamRange range : listKeptRanges(part)) {
                ArrayDeque<Dot> keptDots = undecidedDotsByOrigin.getOrDefault(range.origin(), new ArrayDeque<>());
                while (!keptDots.isEmpty() && keptDots.getFirst().position() <= range.start()) {
                    keptDots.removeFirst();
                }
                keptDotsByOrigin.put(range.origin(), keptDots);
            }
            for (Dot dot : part.undecidedDots()) {
                keptDotsByOrigin
                        .computeIfAbsent(dot.origin(), _ -> new ArrayDeque<>())
                        .add(dot);
            }
            undecidedDotsByOrigin = keptDotsByOrigin;
            PeerMessage.ListContinuation continuation = part.continuation();
            partNumber = continuation == null ? 0 : continuation.partNumber();
            lastPart = part.withDots(List.of(), List.of());
        }

        PeerMessage.ChangeList createWholeList() {
            return lastPart.withDots(
                    List.copyOf(dots),
                    undecidedDotsByOrigin.values().stream()
                            .flatMap(ArrayDeque::stream)
                            .toList());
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
        if (part.offset() == 0 && listKeptRanges(part).isEmpty()) {
            list = new KeptList(part);
            listsBySource.put(source, list);
        }
        if (list != null && list.isContinuedBy(part)) {
            list.addPart(part);
            list.heardAtMicros = node.getMonotonicMicros();
        } else if (askedSources.add(source)) {
            node.sendMessage(senderId, new PeerMessage.ChangeListRequest(part.shardId(), List.of()));
        }
    }

    private static List<PeerMessage.StreamRange> listKeptRanges(PeerMessage.ChangeList part) {
        PeerMessage.ListContinuation continuation = part.continuation();
        return continuation == null ? List.of() : continuation.keptRanges();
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
                node.sendMessage(senderId, list.createWholeList());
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

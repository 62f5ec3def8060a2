package io.causalkv.protocol.write;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds out whether a context shows a live field of a hash. A search passes all tombstones before that field, so it comes last:
 * after gets of the fields that are likely to be live, and one page from the end of the hash.
 */
final class LiveFieldFinder {
    private static final byte[] LOWEST_FIELD = {0};

    /** The header and the timer count toward the limit of a page. */
    private static final int LAST_PAGE_LIMIT = 3;

    private static final int MAX_HINT_COUNT = 2048;

    private final BiConsumer<Request, Consumer<Reply>> clientService;
    private final SequencedMap<Key, Key> foundFieldsByPartition = new LinkedHashMap<>();
    private final SequencedMap<Key, Key> putFieldsByPartition = new LinkedHashMap<>();

    LiveFieldFinder(BiConsumer<Request, Consumer<Reply>> clientService) {
        this.clientService = clientService;
    }

    /**
     * Runs {@code onFound} if the hash of {@code field} has a live field. Otherwise {@code onNotFound} gets an empty {@link
     * Reply.Page}, or the failure of the search.
     */
    void findField(Key field, Context context, Runnable onFound, Consumer<Reply> onNotFound) {
        Key partition = field.toPartition();
        Iterator<Key> candidates = Stream.of(
                        foundFieldsByPartition.get(partition), putFieldsByPartition.get(partition), field)
                .filter(Objects::nonNull)
                .distinct()
                .iterator();
        var fields = new KeyRange(field.withSortKey(LOWEST_FIELD), null);
        Runnable search = () -> scanFields(fields, 1, Request.ScanMode.FIRST_FIELD, context, onFound, onNotFound);
        readCandidates(
                candidates,
                context,
                onFound,
                () -> scanFields(
                        fields.reverseOrder(),
                        LAST_PAGE_LIMIT,
                        Request.ScanMode.MASKED,
                        context,
                        onFound,
                        _ -> search.run()));
    }

    /** Makes {@code field}, which is being put, a candidate for the next writes of its hash. */
    void recordPut(Key field) {
        putHint(putFieldsByPartition, field);
    }

    private void readCandidates(Iterator<Key> candidates, Context context, Runnable onFound, Runnable onNotFound) {
        if (!candidates.hasNext()) {
            onNotFound.run();
            return;
        }
        clientService.accept(new Request.Get(0, candidates.next(), context, Request.ReadMode.LATEST, true), reply -> {
            if (reply instanceof Reply.Value value && value.value() != null) {
                onFound.run();
            } else {
                readCandidates(candidates, context, onFound, onNotFound);
            }
        });
    }

    private void scanFields(
            KeyRange range,
            int limit,
            Request.ScanMode mode,
            Context context,
            Runnable onFound,
            Consumer<Reply> onNotFound) {
        clientService.accept(
                new Request.Scan(0, range, limit, context, true, false, Request.Scan.SINGLE_PAGE, mode), reply -> {
                    if (reply instanceof Reply.Page page && !page.items().isEmpty()) {
                        putHint(
                                foundFieldsByPartition,
                                range.start()
                                        .withSortKey(page.items().getFirst().sortKey()));
                        onFound.run();
                    } else {
                        onNotFound.accept(reply);
                    }
                });
    }

    private static void putHint(SequencedMap<Key, Key> fieldsByPartition, Key field) {
        fieldsByPartition.putLast(field.toPartition(), field);
        if (fieldsByPartition.size() > MAX_HINT_COUNT) {
            fieldsByPartition.pollFirstEntry();
        }
    }
}

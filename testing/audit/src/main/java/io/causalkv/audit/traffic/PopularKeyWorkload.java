package io.causalkv.audit.traffic;

import io.causalkv.audit.history.Item;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One writer and the readers of a key that changes rarely enough for the hot key cache to keep it. A reader comes to depend
 * on each change at once, while its cache still has the previous version.
 */
final class PopularKeyWorkload {
    static final int MAX_WRITER_THINK_MILLIS = 7000;
    static final int MAX_READER_THINK_MILLIS = 80;

    private static final int STEPS_PER_SITE = 1000;
    private static final int STEPS_PER_RESET = 50;

    private final Cohort cohort;
    private final int popularKey;
    private volatile @Nullable Change lastChange;

    /** A write of {@code key}, and the writer's token after it. Both depend on the last write of {@code popularKey}. */
    private record Change(int key, Cohort.ExportedToken token) {}

    PopularKeyWorkload(Cohort cohort, RandomGenerator random) {
        this.cohort = cohort;
        popularKey = random.nextInt(Dataset.KEY_COUNT / 2, Dataset.KEY_COUNT);
    }

    /** Writes or deletes the popular key, and then writes another. */
    void runWriterStep(RecordedSession session, RandomGenerator random) {
        for (int key : List.of(popularKey, random.nextInt(Dataset.KEY_COUNT / 2))) {
            long valueId = random.nextInt(7) == 0 ? Item.ABSENT : cohort.lastValueId.incrementAndGet();
            session.writeItems(List.of(Item.createRequest(key, valueId)));
            lastChange = new Change(key, session.exportToken());
        }
    }

    /** Stays with one Java client or Redis port for long enough that its cache admits the key. */
    final class Reader {
        private final boolean usesRedis;
        private @Nullable Node node;
        private @Nullable Change followedChange;

        Reader(boolean usesRedis) {
            this.usesRedis = usesRedis;
        }

        void runStep(RecordedSession session, ClusterMap map, RandomGenerator random) {
            if (random.nextInt(STEPS_PER_RESET) == 0) {
                restartSession(session, map, random);
            }
            Change change = lastChange;
            if (change != null && !change.equals(followedChange)) {
                followedChange = change;
                switch (random.nextInt(3)) {
                    case 0 -> session.importToken(change.token());
                    case 1 -> session.scanPartition(SessionWorkload.createPartitionReads(change.key()));
                    default ->
                        session.readItems(SessionWorkload.createReads(
                                Stream.of(popularKey, change.key()).distinct().toList()));
                }
            }
            session.readItems(SessionWorkload.createReads(List.of(popularKey)));
        }

        private void restartSession(RecordedSession session, ClusterMap map, RandomGenerator random) {
            if (node == null
                    || !map.getNodes().contains(node)
                    || random.nextInt(STEPS_PER_SITE / STEPS_PER_RESET) == 0) {
                node = map.getNodes().get(random.nextInt(map.getNodes().size()));
            }
            String site = map.getSiteOf(node.id()).name();
            session.resetSession();
            if (!usesRedis || !session.moveToRedisPort(node, site)) {
                session.moveToClient(site);
            }
        }
    }
}

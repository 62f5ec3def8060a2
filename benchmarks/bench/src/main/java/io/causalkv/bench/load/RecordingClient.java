package io.causalkv.bench.load;

import static java.util.Objects.requireNonNullElse;

import io.causalkv.bench.data.KeyspaceData;
import io.causalkv.bench.data.ValueCodec;
import io.causalkv.bench.measure.Counter;
import io.causalkv.bench.measure.NodeOutcomes.Kind;
import io.causalkv.bench.measure.Sample;
import io.causalkv.bench.measure.Series;
import io.causalkv.bench.plan.LatencyBudget;
import io.causalkv.checker.history.Outcome;
import io.causalkv.checker.history.Recorder;
import io.causalkv.client.engine.Callback;
import io.causalkv.client.engine.ClientEngine;
import io.causalkv.client.model.Failure;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Version;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Site;
import io.causalkv.server.admin.DumpEntry;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the operations of one site's sessions, and records each outcome in the history and in the measurements. Every
 * {@code startMicros} is the operation's scheduled time. Not thread-safe.
 */
final class RecordingClient {
    private static final Version NO_VERSION = new Version(0, 0);

    private final Worker worker;
    private final Site site;
    private final ClientEngine engine;
    private final OperationMeter meter;
    private final ProbeStarter probes;
    private int inFlightCount;

    RecordingClient(Worker worker, Site site, ClientEngine engine, ProbeStarter probes) {
        this.worker = worker;
        this.site = site;
        this.engine = engine;
        this.probes = probes;
        meter = new OperationMeter(worker, site, engine);
    }

    int getInFlightCount() {
        return inFlightCount;
    }

    /** Makes latency budgets follow a change of the cluster map. */
    void refreshMap() {
        ClusterMap map = engine.getMap();
        if (map != null) {
            worker.budgets.updateMap(map);
        }
    }

    void getValue(UserSession session, KeyspaceData data, int keyId, long startMicros, Completion completion) {
        Key key = data.createKey(keyId);
        engine.getValue(session.state, key, new Operation<>(session, startMicros, completion) {
            @Override
            public void handleSuccess(ReadResult result) {
                int byteCount = recordRead(beginRecord(engine.getServingSite()), keyId, result);
                LatencyBudget budget = getBudget(key);
                measureRead(budget.local(), budget.readMicros(), byteCount);
                completeWith(result.version());
            }

            @Override
            public void handleFailure(Failure failure) {
                failRead(failure, key, keyId);
            }
        });
    }

    /** As {@link #getValue}, for a read that is checked but is not one of the workload's operations. */
    void probeValue(UserSession session, Key key, int keyId, long startMicros, Completion completion) {
        engine.getValue(session.state, key, new Operation<>(session, startMicros, completion) {
            @Override
            public void handleSuccess(ReadResult result) {
                recordRead(beginRecord(engine.getServingSite()), keyId, result);
                completeWith(result.version());
            }

            @Override
            public void handleFailure(Failure failure) {
                completeWith(null);
            }
        });
    }

    /** Reads one snapshot of several keys. Its budget is that of the farthest. */
    void getValues(UserSession session, KeyspaceData data, int[] keyIds, long startMicros, Completion completion) {
        List<Key> keys = Arrays.stream(keyIds).mapToObj(data::createKey).toList();
        engine.getValues(session.state, keys, new Operation<>(session, startMicros, completion) {
            @Override
            public void handleSuccess(List<ReadResult> results) {
                Recorder recorder = beginRecord(engine.getServingSite());
                boolean local = true;
                int budgetMicros = 0;
                long byteCount = 0;
                for (int index = 0; index < keyIds.length; index++) {
                    byteCount += recordRead(recorder, keyIds[index], results.get(index));
                    LatencyBudget budget = getBudget(keys.get(index));
                    local &= budget.local();
                    budgetMicros = Math.max(budgetMicros, budget.readMicros());
                }
                measureRead(local, budgetMicros, byteCount);
                completeWith(null);
            }

            @Override
            public void handleFailure(Failure failure) {
                failRead(failure, keys.getFirst(), keyIds);
            }
        });
    }

    /** Reads all items of the partition of {@code keyId}, in as many pages as the node returns. */
    void scanPartition(UserSession session, KeyspaceData data, int keyId, long startMicros, Completion completion) {
        int firstKeyId = data.getPartitionStart(keyId);
        Key firstKey = data.createKey(firstKeyId);
        int itemCount = data.getItemCount();
        engine.scanRange(
                session.state,
                new KeyRange(firstKey, null),
                itemCount,
                new Operation<>(session, startMicros, completion) {
                    private int nextItem;
                    private long byteCount;

                    @Override
                    public void handleSuccess(ScanPage page) {
                        Recorder recorder = beginRecord(engine.getServingSite());
                        for (ReadResult result : page.items()) {
                            int item = data.findItem(result.key().getSortKey());
                            if (item < nextItem) {
                                // Unknown, repeated or out of order: the checker reports a version that nobody wrote.
                                recorder.recordValueRead(firstKeyId, 0, 0, 0);
                            } else {
                                recordAbsentBefore(recorder, item);
                                byteCount += recordRead(recorder, firstKeyId + nextItem++, result);
                            }
                        }
                        KeyRange remaining = page.remainingRange();
                        if (remaining != null && nextItem < itemCount) {
                            engine.scanRange(session.state, remaining, itemCount, this);
                            return;
                        }
                        recordAbsentBefore(recorder, itemCount);
                        LatencyBudget budget = getBudget(firstKey);
                        measureRead(budget.local(), budget.readMicros(), byteCount);
                        completeWith(null);
                    }

                    @Override
                    public void handleFailure(Failure failure) {
                        failRead(
                                failure,
                                firstKey,
                                IntStream.range(firstKeyId + nextItem, firstKeyId + itemCount)
                                        .toArray());
                    }

                    private void recordAbsentBefore(Recorder recorder, int endItem) {
                        while (nextItem < endItem) {
                            recorder.recordAbsentRead(firstKeyId + nextItem++);
                        }
                    }
                });
    }

    void putValue(UserSession session, KeyspaceData data, int keyId, long startMicros, Completion completion) {
        Key key = data.createKey(keyId);
        byte[] value = ValueCodec.createValue(data.getLoad().valueSize(), keyId, worker.random.nextLong());
        engine.putValue(session.state, key, value, new Write(session, startMicros, completion, key, keyId, value));
    }

    void deleteValue(UserSession session, KeyspaceData data, int keyId, long startMicros, Completion completion) {
        Key key = data.createKey(keyId);
        engine.deleteValue(session.state, key, new Write(session, startMicros, completion, key, keyId, null));
    }

    /** Records one key of a read, and returns the size of its value. */
    private static int recordRead(Recorder recorder, int keyId, ReadResult result) {
        Version version = result.version();
        byte[] value = result.value();
        if (value != null) {
            version = requireNonNullElse(version, NO_VERSION);
            recorder.recordValueRead(keyId, version.timestamp(), version.id(), DumpEntry.computeChecksum(value));
            return value.length;
        }
        if (version == null) {
            recorder.recordAbsentRead(keyId);
        } else {
            recorder.recordTombstoneRead(keyId, version.timestamp(), version.id());
        }
        return 0;
    }

    private abstract class Operation<T> implements Callback<T> {
        final UserSession session;
        final long startMicros;
        private final Completion completion;
        long endMicros;
        Site currentSite = site;

        Operation(UserSession session, long startMicros, Completion completion) {
            this.session = session;
            this.startMicros = startMicros;
            this.completion = completion;
            inFlightCount++;
        }

        /** Fixes the end time and the session's current site, and starts the operation's rows in the history. */
        final Recorder beginRecord(@Nullable Site usedSite) {
            endMicros = worker.getMicros();
            currentSite = requireNonNullElse(usedSite, site);
            return worker.recorder.beginOperation(session.id, currentSite.id(), startMicros, endMicros);
        }

        final LatencyBudget getBudget(Key key) {
            return worker.budgets.getBudget(currentSite, key, startMicros);
        }

        final void measureRead(boolean local, int budgetMicros, long byteCount) {
            Series series = local ? Series.LOCAL_READ : Series.REMOTE_READ;
            Sample sample = meter.recordSuccess(session, currentSite, series, budgetMicros, startMicros, endMicros);
            sample.addCount(Counter.READ_BYTES, byteCount);
            sample.addCount(Counter.CACHED_READS, engine.wasServedFromCache() ? 1 : 0);
        }

        final void failRead(Failure failure, Key key, int... keyIds) {
            Recorder recorder = beginRecord(engine.getBoundSite());
            boolean hadReplicas = getBudget(key).nearestSiteId() != LatencyBudget.NO_SITE;
            meter.recordFailure(session, Kind.FAILED_READ, failure, hadReplicas, startMicros, endMicros);
            for (int keyId : keyIds) {
                recorder.recordRefusedRead(keyId);
                worker.addRefusedKey(keyId);
            }
            completeWith(null);
        }

        final void completeWith(@Nullable Version version) {
            inFlightCount--;
            completion.handleCompletion(session, version);
        }
    }

    private final class Write extends Operation<Version> {
        private final Key key;
        private final int keyId;
        private final byte @Nullable [] value;

        Write(
                UserSession session,
                long startMicros,
                Completion completion,
                Key key,
                int keyId,
                byte @Nullable [] value) {
            super(session, startMicros, completion);
            this.key = key;
            this.keyId = keyId;
            this.value = value;
        }

        @Override
        public void handleSuccess(Version version) {
            recordWrite(beginRecord(engine.getServingSite()), version, Outcome.OK);
            LatencyBudget budget = getBudget(key);
            meter.recordSuccess(session, currentSite, Series.WRITE, budget.writeMicros(), startMicros, endMicros)
                    .addCount(Counter.WRITTEN_BYTES, key.getEncoded().length + (value == null ? 0L : value.length));
            if (value != null) {
                probes.offerWrite(key, keyId, version, currentSite, budget.nearestSiteId(), endMicros);
            }
            completeWith(version);
        }

        @Override
        public void handleFailure(Failure failure) {
            recordWrite(
                    beginRecord(engine.getBoundSite()),
                    requireNonNullElse(failure.indeterminateVersion(), NO_VERSION),
                    failure.isIndeterminate() ? Outcome.INDETERMINATE : Outcome.REJECTED);
            boolean hadReplicas =
                    worker.budgets.getBudget(currentSite, key, endMicros).writable();
            meter.recordFailure(session, Kind.FAILED_WRITE, failure, hadReplicas, startMicros, endMicros);
            completeWith(null);
        }

        private void recordWrite(Recorder recorder, Version version, Outcome outcome) {
            if (value == null) {
                recorder.recordDelete(keyId, version.timestamp(), version.id(), outcome);
            } else {
                recorder.recordPut(keyId, version.timestamp(), version.id(), DumpEntry.computeChecksum(value), outcome);
            }
        }
    }
}

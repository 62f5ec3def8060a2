package io.causalkv.simulator.host;

import io.causalkv.core.Locator;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.LocatorRanges;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.protocol.host.RangeFileStore;
import io.causalkv.protocol.host.VersionStore;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.message.LogRecordCodec;
import io.causalkv.protocol.model.RangePiece;
import io.causalkv.protocol.model.Row;
import io.causalkv.protocol.model.SettledRows;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.Scheduler;
import io.causalkv.simulator.runtime.SeededRandom;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The range files of a {@link SimulatedStore}. A file is its rows in the encoding of a log record. */
final class SimulatedRangeFiles implements RangeFileStore {
    private static final double FAILURE_PROBABILITY = 0.1;

    private final SimulatedStore store;
    private final Environment environment;
    private final SeededRandom random;
    private final Scheduler loop;
    private final DiskTiming timing;
    private final HostProfile.StoreKind kind;

    SimulatedRangeFiles(
            SimulatedStore store,
            Environment environment,
            Scheduler loop,
            DiskTiming timing,
            HostProfile.StoreKind kind) {
        this.store = store;
        this.environment = environment;
        this.random = environment.random();
        this.loop = loop;
        this.timing = timing;
        this.kind = kind;
    }

    @Override
    public boolean isLarge() {
        return kind != HostProfile.StoreKind.SMALL;
    }

    @Override
    public void splitLocators(LocatorSet locators, Consumer<List<RangePiece>> callback) {
        long[] partitions = store.getRows().stream()
                .mapToLong(row -> Locator.toPartition(row.key().getLocator()))
                .filter(locators::contains)
                .distinct()
                .toArray();
        int maxStep = Math.max(1, partitions.length / random.drawOne(1, 2, 6));
        var pieces = new ArrayList<RangePiece>();
        for (int index = random.nextInt(1, maxStep + 1); ; index += random.nextInt(1, maxStep + 1)) {
            boolean isLast = index >= partitions.length;
            long endLocator = isLast ? LocatorSet.NONE : partitions[index];
            LocatorSet members = LocatorRanges.between(
                            pieces.isEmpty() ? 0 : pieces.getLast().endLocator(), endLocator - 1)
                    .restrictLocators(locators);
            long byteCount = store.getRows().stream()
                    .filter(row -> members.contains(row.key().getLocator()))
                    .mapToLong(Row::getByteCount)
                    .sum();
            pieces.add(
                    new RangePiece(endLocator, isUnreliable() ? random.drawOne(0L, byteCount, 1L << 30) : byteCount));
            if (isLast || random.drawChance(0.05)) {
                break;
            }
        }
        runAfterDiskDelay(() -> callback.accept(pieces));
    }

    @Override
    public OutgoingFile exportRows(LocatorSet locators) {
        return new Export(store.openSortedCursor(locators));
    }

    @Override
    public IncomingFile createFile() {
        return new Import();
    }

    private boolean isUnreliable() {
        return kind == HostProfile.StoreKind.LARGE_AND_UNRELIABLE;
    }

    private boolean drawFailure() {
        return isUnreliable() && random.drawChance(FAILURE_PROBABILITY);
    }

    private void runAfterDiskDelay(Runnable action) {
        loop.scheduleAfter(timing.drawDurationMicros(), action);
    }

    private final class Export implements OutgoingFile {
        private final VersionStore.RowCursor cursor;
        private final List<Row> rows = new ArrayList<>();
        private boolean fails = drawFailure();
        private @Nullable ByteBuf contents;
        private boolean closed;

        Export(VersionStore.RowCursor cursor) {
            this.cursor = cursor;
        }

        @Override
        public void readBytes(int maxBytes, Consumer<byte @Nullable []> callback) {
            if (closed) {
                throw new IllegalStateException("readBytes was called on a closed file");
            }
            if (contents == null) {
                writeFile(maxBytes, callback);
                return;
            }
            byte[] bytes = ByteBufUtil.getBytes(contents.readSlice(Math.min(maxBytes, contents.readableBytes())));
            boolean failsNow = fails && (bytes.length == 0 || random.nextBoolean());
            runAfterDiskDelay(() -> callback.accept(failsNow ? null : bytes));
        }

        @Override
        public void close() {
            closed = true;
            cursor.close();
        }

        private void writeFile(int maxBytes, Consumer<byte @Nullable []> callback) {
            cursor.readRows(maxBytes, batch -> {
                if (!rows.addAll(batch)) {
                    contents = Unpooled.buffer();
                    fails |= timing.isFull();
                    if (!rows.isEmpty()) {
                        LogRecordCodec.writeRecord(
                                contents,
                                new LogRecord.RowsReceived(
                                        0, 0, new SettledRows(Context.EMPTY, List.of(), rows), true));
                    }
                }
                if (!closed) {
                    readBytes(maxBytes, callback);
                }
            });
        }
    }

    private final class Import implements IncomingFile {
        private final ByteBuf contents = Unpooled.buffer();
        private @Nullable List<Row> verifiedRows;
        private boolean operationInFlight;
        private boolean closed;

        @Override
        public void appendBytes(byte[] bytes, Runnable onWritten) {
            contents.writeBytes(bytes);
            startOperation(onWritten);
        }

        @Override
        public void verifyFile(Consumer<Boolean> callback) {
            List<Row> rows = ((LogRecord.RowsReceived) LogRecordCodec.readRecord(contents))
                    .settled()
                    .rows();
            verifiedRows = drawFailure() || timing.isFull() ? null : rows;
            startOperation(() -> callback.accept(verifiedRows != null));
        }

        @Override
        public void ingestFile(LongConsumer onDurable) {
            List<Row> rows = Objects.requireNonNull(verifiedRows, "ingestFile was called on an unverified file");
            startOperation(() -> onDurable.accept(rows.size()));
            environment.counters().incrementSum("store.range_files_ingested");
            rows.forEach(store::mergeDurably);
        }

        @Override
        public void close() {
            closed = true;
        }

        private void startOperation(Runnable onCompleted) {
            if (operationInFlight || closed) {
                throw new IllegalStateException("a range file was used with operationInFlight=%b, closed=%b"
                        .formatted(operationInFlight, closed));
            }
            operationInFlight = true;
            runAfterDiskDelay(() -> {
                operationInFlight = false;
                onCompleted.run();
            });
        }
    }
}

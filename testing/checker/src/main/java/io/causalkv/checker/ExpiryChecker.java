package io.causalkv.checker;

import io.causalkv.checker.history.Rows;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Finds the reads of a value whose expiry is in their causal past. Only a value that is read after its first expiry in the
 * {@link CausalOrder} is examined. A sweep gives one bit to each of 64 such values, and carries the bits along causality.
 */
final class ExpiryChecker {
    /** A put, the position of the first read that found it expired, and that of the last read of its value. */
    private record Span(int write, int firstPosition, int lastPosition) {}

    private final Rows rows;
    private final WriteIndex writes;
    private final Sources sources;
    private final CausalOrder order;
    private final Findings findings;

    ExpiryChecker(Rows rows, WriteIndex writes, Sources sources, CausalOrder order, Findings findings) {
        this.rows = rows;
        this.writes = writes;
        this.sources = sources;
        this.order = order;
        this.findings = findings;
    }

    void checkReads() {
        if (IntStream.range(0, writes.getWriteCount()).parallel().anyMatch(this::isExpiring)) {
            listSpans().stream().gather(Gatherers.windowFixed(Long.SIZE)).toList().parallelStream()
                    .forEach(this::sweepSpans);
        }
    }

    /** Returns the spans in the order of their first positions. */
    private List<Span> listSpans() {
        var firstPositionsByWrite = new Int2IntOpenHashMap();
        var spansByFirstPosition = new TreeMap<Integer, Span>();
        for (int position = 0; position < order.getPositionCount(); position++) {
            int row = order.getRow(position);
            int write = findReadWrite(row);
            if (write == WriteIndex.NONE || !isExpiring(write)) {
                continue;
            }
            if (!rows.getType(row).hasValue()) {
                firstPositionsByWrite.putIfAbsent(write, position);
            } else if (firstPositionsByWrite.containsKey(write)) {
                int firstPosition = firstPositionsByWrite.get(write);
                spansByFirstPosition.put(firstPosition, new Span(write, firstPosition, position));
            }
        }
        return List.copyOf(spansByFirstPosition.values());
    }

    private void sweepSpans(List<Span> spans) {
        var bitsByWrite = new Int2LongOpenHashMap();
        spans.forEach(span -> bitsByWrite.put(span.write, 1L << bitsByWrite.size()));
        var bitsBySession = new Int2LongOpenHashMap();
        var bitsByOrdinal = new Int2LongOpenHashMap();
        int lastPosition = spans.stream().mapToInt(Span::lastPosition).max().orElseThrow();
        // The reads of a snapshot share one causal past, so they are judged at its end.
        var valueRows = new IntArrayList();
        for (int position = spans.getFirst().firstPosition;
                position <= lastPosition || !valueRows.isEmpty();
                position++) {
            int row = order.getRow(position);
            int link = order.getLink(position);
            long bits = bitsBySession.get(order.getSession(position)) | bitsByOrdinal.get(link);
            long readBit = bitsByWrite.get(findReadWrite(row));
            if (!rows.getType(row).hasValue()) {
                bits |= readBit;
            } else if (readBit != 0) {
                valueRows.add(row);
            }
            if (bits != 0) {
                bitsBySession.put(order.getSession(position), bits);
                if (link < 0 && link != CausalOrder.NO_LINK) {
                    bitsByOrdinal.put(~link, bits);
                }
            }
            while (!rows.isContinued(row) && !valueRows.isEmpty()) {
                int valueRow = valueRows.popInt();
                if ((bits & bitsByWrite.get(findReadWrite(valueRow))) != 0) {
                    reportRead(valueRow);
                }
            }
        }
    }

    private void reportRead(int row) {
        findings.addViolation(
                ViolationType.EXPIRED_VALUE_READ,
                row,
                "a read returned a value that had expired in its causal past",
                () -> new int[] {writes.getRow(findReadWrite(row)), row});
    }

    private int findReadWrite(int row) {
        return rows.getType(row).isRead() ? sources.getSource(row) : WriteIndex.NONE;
    }

    private boolean isExpiring(int write) {
        return rows.getTimeToLiveMicros(writes.getRow(write)) > 0;
    }
}

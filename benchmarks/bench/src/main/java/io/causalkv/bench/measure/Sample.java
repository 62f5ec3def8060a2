package io.causalkv.bench.measure;

import io.causalkv.core.ErrorCode;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** Everything that was measured in some interval, by one thread or by many. Not thread-safe. */
public final class Sample {
    /** Values are kept to within 1%. */
    private static final int SIGNIFICANT_DIGITS = 2;

    private static final int MAX_ENCODED_HISTOGRAM_BYTES = 1 << 20;

    private final long[] counts = new long[Counter.values().length];
    private final Int2ObjectMap<NodeOutcomes> outcomesByNodeId = new Int2ObjectOpenHashMap<>();
    private final Histogram[] histograms = new Histogram[Series.values().length];

    public Sample() {
        Arrays.setAll(histograms, index -> new Histogram(SIGNIFICANT_DIGITS));
    }

    public void incrementCount(Counter counter) {
        counts[counter.ordinal()]++;
    }

    public void addCount(Counter counter, long amount) {
        counts[counter.ordinal()] += amount;
    }

    /** Returns the mutable outcomes of {@code nodeId}, which is negative for operations that reached no node. */
    public NodeOutcomes getNodeOutcomes(int nodeId) {
        return outcomesByNodeId.computeIfAbsent(nodeId, (int _) -> new NodeOutcomes());
    }

    public IntStream getNodeIds() {
        return outcomesByNodeId.keySet().intStream().sorted();
    }

    public NodeOutcomes sumOutcomes() {
        var sum = new NodeOutcomes();
        outcomesByNodeId.values().forEach(sum::addOutcomes);
        return sum;
    }

    /** Records {@code value}, or 0 if it is negative. */
    public void recordValue(Series series, long value) {
        histograms[series.ordinal()].recordValue(Math.max(0, value));
    }

    public long getCount(Counter counter) {
        return counts[counter.ordinal()];
    }

    public Histogram getHistogram(Series series) {
        return histograms[series.ordinal()];
    }

    /** Returns the codes of failed operations with their counts, omitting zeros. */
    public Map<ErrorCode, Long> getErrorCounts() {
        return sumOutcomes().getErrorCounts();
    }

    public long countFailures() {
        return getCount(Counter.REFUSED) + getCount(Counter.INDETERMINATE);
    }

    /** Returns the number of operations that succeeded within their latency budget. */
    public long countWithinBudget() {
        return sumOutcomes().getCount(NodeOutcomes.Kind.WITHIN_BUDGET);
    }

    /** Returns their share of all operations, or 0 if there was none. */
    public double computeWithinBudgetFraction() {
        return (double) countWithinBudget() / Math.max(1, getCount(Counter.OK) + countFailures());
    }

    /** Returns the latencies of all successful operations. */
    public Histogram combineLatencies() {
        Histogram combined = getHistogram(Series.LOCAL_READ).copy();
        combined.setAutoResize(true);
        combined.add(getHistogram(Series.REMOTE_READ));
        combined.add(getHistogram(Series.WRITE));
        return combined;
    }

    public void addSample(Sample other) {
        Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
        other.getNodeIds().forEach(nodeId -> getNodeOutcomes(nodeId).addOutcomes(other.getNodeOutcomes(nodeId)));
        for (int index = 0; index < histograms.length; index++) {
            histograms[index].add(other.histograms[index]);
        }
    }

    public void writeTo(DataOutput output) throws IOException {
        for (long count : counts) {
            output.writeLong(count);
        }
        output.writeInt(outcomesByNodeId.size());
        for (int nodeId : getNodeIds().toArray()) {
            output.writeShort(nodeId);
            getNodeOutcomes(nodeId).writeTo(output);
        }
        for (Histogram histogram : histograms) {
            ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
            int byteCount = histogram.encodeIntoCompressedByteBuffer(buffer);
            output.writeInt(byteCount);
            output.write(buffer.array(), 0, byteCount);
        }
    }

    public static Sample readFrom(DataInput input) throws IOException {
        var sample = new Sample();
        for (int index = 0; index < sample.counts.length; index++) {
            sample.counts[index] = input.readLong();
        }
        for (int remainingCount = input.readInt(); remainingCount > 0; remainingCount--) {
            sample.outcomesByNodeId.put(input.readShort(), NodeOutcomes.readFrom(input));
        }
        for (Histogram histogram : sample.histograms) {
            int byteCount = input.readInt();
            if (byteCount < 0 || byteCount > MAX_ENCODED_HISTOGRAM_BYTES) {
                throw new IOException("histogram has byteCount=" + byteCount);
            }
            byte[] encoded = new byte[byteCount];
            input.readFully(encoded);
            try {
                histogram.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded), 0));
            } catch (DataFormatException | IllegalArgumentException exception) {
                throw new IOException("histogram is malformed", exception);
            }
        }
        return sample;
    }
}

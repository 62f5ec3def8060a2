package io.causalkv.bench.workload;

/** A log-normal distribution of value sizes, and the format of the values. */
public record ValueSize(int medianBytes, int p99Bytes, Format format) {
    /** What a value contains. */
    public enum Format {
        /** Incompressible bytes. */
        RANDOM,
        /** A generated product record, which compresses like real ones. */
        JSON
    }

    /** A value starts with the identity of its write, so a smaller size is rounded up to this. */
    public static final int MIN_BYTES = Long.BYTES;

    private static final double STANDARD_NORMAL_P99 = 2.3263478740408408;

    public ValueSize(int medianBytes, int p99Bytes) {
        this(medianBytes, p99Bytes, Format.RANDOM);
    }

    public static ValueSize ofConstant(int byteCount) {
        return new ValueSize(byteCount, byteCount);
    }

    public double computeMeanBytes() {
        return medianBytes * Math.exp(computeSigma() * computeSigma() / 2);
    }

    /** Returns the standard deviation of the logarithm of the size. */
    public double computeSigma() {
        return Math.log((double) p99Bytes / medianBytes) / STANDARD_NORMAL_P99;
    }
}

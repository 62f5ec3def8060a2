package io.causalkv.bench.workload;

/** A log-normal distribution of value sizes. */
public record ValueSize(int medianBytes, int p99Bytes) {
    /** A value starts with the identity of its write, so a smaller size is rounded up to this. */
    public static final int MIN_BYTES = Long.BYTES;

    private static final double STANDARD_NORMAL_P99 = 2.3263478740408408;

    public static ValueSize ofConstant(int byteCount) {
        return new ValueSize(byteCount, byteCount);
    }

    /** Returns the standard deviation of the logarithm of the size. */
    public double computeSigma() {
        return Math.log((double) p99Bytes / medianBytes) / STANDARD_NORMAL_P99;
    }
}

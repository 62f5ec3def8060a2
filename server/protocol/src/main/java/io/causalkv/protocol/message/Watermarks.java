package io.causalkv.protocol.message;

/**
 * A replica's progress in one stream.
 *
 * @param received the replica has received every entry at or below this position
 * @param complete it also knows the decision of every entry at or below this position; at most {@code received}
 */
public record Watermarks(int origin, long received, long complete) {
    /** Both watermarks of a stream that has ended for good. */
    public static final long SEALED = Long.MAX_VALUE;

    public Watermarks uniteWith(Watermarks other) {
        return new Watermarks(origin, Math.max(received, other.received), Math.max(complete, other.complete));
    }

    /** Returns whether neither watermark of {@code other} is higher. */
    public boolean includes(Watermarks other) {
        return received >= other.received && complete >= other.complete;
    }
}

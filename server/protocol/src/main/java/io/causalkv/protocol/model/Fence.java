package io.causalkv.protocol.model;

/**
 * What one replica has promised and proven about the stream of an origin that is down.
 *
 * @param acknowledged until it knows the decisions up to {@code withheld}, the replica acknowledges only this position
 * @param withheld the replica is no second copy for a write in {@code (acknowledged, withheld]}
 * @param promised the part of {@code withheld} for which the replica is sure that it has lost no write that it acknowledged
 * @param end the replica holds every write that the origin ever commits up to this position, or a version no older
 */
public record Fence(int origin, long acknowledged, long withheld, long promised, long end) {
    public static Fence createEmpty(int origin) {
        return new Fence(origin, 0, 0, 0, 0);
    }

    /** Returns a change to a replica's fence. It lets the replica go on acknowledging what it has received so far. */
    public static Fence createChange(int origin, long withheld, long promised, long end) {
        return new Fence(origin, Watermarks.SEALED, withheld, promised, end);
    }

    /** Returns the position up to which a replica with this fence and these watermarks counts as a second copy. */
    public long computeAcknowledgedPosition(long received, long decidedThrough) {
        return decidedThrough >= withheld ? received : acknowledged;
    }
}

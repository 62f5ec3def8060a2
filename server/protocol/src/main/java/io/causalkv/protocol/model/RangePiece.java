package io.causalkv.protocol.model;

/**
 * A part of a store's rows that one transfer copies. It starts where the previous piece ends.
 *
 * @param endLocator exclusive, and the locator of a partition or {@link io.causalkv.core.map.LocatorSet#NONE}
 * @param byteCount an estimate of its size on the disk, or 0 if it is too small for a file of its own
 */
public record RangePiece(long endLocator, long byteCount) {}

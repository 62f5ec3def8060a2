package io.causalkv.core;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

final class PartitionMaskTest {
    private static final Key FIELD = Key.of("carts", null, "alice", "bicycle");
    private static final Version HEADER_VERSION = new Version(50, 7, 60);

    @Test
    void masksNothingWithoutReservedRows() {
        assertEquals(PartitionMask.NONE, PartitionMask.computeMask(null, null, Long.MAX_VALUE));
        assertEquals(
                PartitionMask.NONE,
                PartitionMask.computeMask(createHeader(0, Versioned.NO_EXPIRY), null, Long.MAX_VALUE));
        assertFalse(PartitionMask.NONE.masksItem(FIELD, new Version(0, 0)));
        assertNull(PartitionMask.NONE.computeBase(null));
    }

    @Test
    void masksFieldsWrittenBeforeExpiryOnceItHasPassed() {
        PartitionMask pending = PartitionMask.computeMask(createHeader(0, 100), null, 99);
        assertEquals(100, pending.pendingExpiry());
        assertFalse(pending.hasPassedExpiry());
        assertFalse(pending.masksItem(FIELD, new Version(10, 0)));

        PartitionMask passed = PartitionMask.computeMask(createHeader(0, 100), null, 100);
        assertFalse(passed.hasPendingExpiry());
        assertEquals(100, passed.passedExpiry());
        assertTrue(passed.masksItem(FIELD, new Version(99, Long.MAX_VALUE)));
        assertFalse(passed.masksItem(FIELD, new Version(100, Long.MIN_VALUE)));
        assertFalse(passed.masksItem(FIELD, new Version(10, 0, 100)), "a result counts by its revision");
    }

    @Test
    void masksOnlyVersionsBelowPartitionTombstone() {
        PartitionMask mask = PartitionMask.computeMask(null, createTombstone(new Version(70, 5)), 80);
        assertTrue(mask.masksItem(FIELD, new Version(70, 4)));
        assertTrue(mask.masksItem(FIELD, new Version(60, 9, 75)), "a result counts by its base");
        assertFalse(mask.masksItem(FIELD, new Version(70, 5)));
        assertFalse(mask.masksItem(FIELD, new Version(70, 5, 75)));
    }

    @Test
    void masksNeitherStringNorReservedRows() {
        PartitionMask mask = PartitionMask.computeMask(createHeader(40, 100), createTombstone(new Version(70, 5)), 80);
        var version = new Version(10, 0);
        assertFalse(mask.masksItem(FIELD.toPartition(), version));
        assertFalse(mask.masksItem(PartitionHeader.createHeaderKey(FIELD), version));
        assertFalse(mask.masksItem(PartitionHeader.createTimerKey(FIELD), version));
    }

    @Test
    void partitionTombstoneDeletesOlderExpiryAndKeepsClearedThrough() {
        var tombstoneVersion = new Version(55, 0);
        var expected = new PartitionMask(58, Versioned.NO_EXPIRY, Versioned.NO_EXPIRY, tombstoneVersion);
        assertEquals(expected, PartitionMask.computeMask(createHeader(58, 100), createTombstone(tombstoneVersion), 80));
        assertEquals(
                expected, PartitionMask.computeMask(createHeader(58, 100), createTombstone(tombstoneVersion), 200));
        assertEquals(
                100,
                PartitionMask.computeMask(createHeader(0, 100), createTombstone(new Version(50, 7)), 80)
                        .pendingExpiry());
    }

    @Test
    void baseIsAtLeastEveryMaskedVersion() {
        var tombstoneVersion = new Version(45, 3);
        PartitionMask pending = PartitionMask.computeMask(createHeader(0, 100), createTombstone(tombstoneVersion), 80);
        assertEquals(tombstoneVersion, pending.computeBase(new Version(10, 0)));
        assertEquals(new Version(70, 0), pending.computeBase(new Version(70, 0)));

        PartitionMask passed = PartitionMask.computeMask(createHeader(0, 100), createTombstone(tombstoneVersion), 100);
        assertEquals(new Version(99, Long.MAX_VALUE), passed.computeBase(null));
    }

    private static WriteItem createHeader(long clearedThrough, long expiry) {
        return new WriteItem(
                PartitionHeader.createHeaderKey(FIELD),
                HEADER_VERSION,
                PartitionHeader.encodeHeader(clearedThrough, expiry),
                Versioned.NO_EXPIRY);
    }

    private static WriteItem createTombstone(Version version) {
        return new WriteItem(FIELD, version, null, Versioned.NO_EXPIRY);
    }
}

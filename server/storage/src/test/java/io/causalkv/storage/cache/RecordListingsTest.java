package io.causalkv.storage.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import java.lang.foreign.Arena;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecordListingsTest {
    private final Arena arena = Arena.ofConfined();
    private final RecordRing ring = new RecordRing(arena, 8 << 20, 0, _ -> {});

    @BeforeEach
    void appendRecords() {
        for (int index = 0; index < 20_000; index++) {
            byte[] key = Key.of("items", "p" + index).getEncoded();
            assertThat(ring.appendRecord(key, ring.getIndex().computeHash(key), null, Records.VERIFIED))
                    .isTrue();
        }
    }

    @AfterEach
    void closeArena() {
        arena.close();
    }

    @Test
    void walksEachRecordOnceWhereverItsReadersStart() {
        var listings = new RecordListings(ring, RecordListings.MAX_BYTES);
        RecordListings.Listing later = listings.getListing(100L * Records.MIN_SIZE);

        RecordListings.Listing first = listings.getListing(0);

        assertThat(first.addresses).hasSize(100);
        assertThat(listings.getListing(first.endAddress)).isSameAs(later);
        assertThat(listings.getListing(200L * Records.MIN_SIZE)).isSameAs(later);
    }

    @Test
    void listsAllRecordsButKeepsNoListingAboveItsBound() {
        var listings = new RecordListings(ring, 200_000);
        RecordListings.Listing first = listings.getListing(0);
        RecordListings.Listing second = listings.getListing(first.endAddress);
        RecordListings.Listing third = listings.getListing(second.endAddress);

        assertThat(first.addresses.length + second.addresses.length + third.addresses.length)
                .isEqualTo(20_000);
        assertThat(listings.getListing(0)).isSameAs(first);
        assertThat(listings.getListing(first.endAddress)).isNotSameAs(second);
    }
}

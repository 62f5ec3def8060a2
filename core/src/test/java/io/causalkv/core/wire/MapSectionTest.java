package io.causalkv.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.TaggedFields;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class MapSectionTest {
    private static final ClusterMap MAP = new ClusterMap(7, 6, List.of(), List.of(), List.of(), List.of(), List.of());
    /** The first has a silent majority of which one node is still in the map, and the third is a later term of its site. */
    private static final List<LeaseGrantorTerm> TERMS = List.of(
            new LeaseGrantorTerm(0, 0, List.of(0, 1, 7), NodeSet.of(1, 7)),
            new LeaseGrantorTerm(0, 3, List.of(0)),
            new LeaseGrantorTerm(0, 5, List.of(8), NodeSet.of(8)),
            new LeaseGrantorTerm(0, 6, List.of(2)));

    @Test
    void keepsTheUninformedLeaseGrantorsOfAMapThatANodeOfFeatureLevel2Forwards() {
        ClusterMap map = MAP.withProperties(MAP.getProperties().withLeaseGrantorTerms(TERMS));
        ByteBuf sent = Unpooled.buffer();
        MapSection.LEASE_GRANTOR_TERMS.writeFields(sent, map);

        // Such a node decodes this section as a list of terms, and no later section.
        List<LeaseGrantorTerm> decoded = Fields.readList(
                sent,
                input -> new LeaseGrantorTerm(
                        Fields.readVarInt(input),
                        Fields.readVarInt(input),
                        Fields.readList(input, Fields::readNodeId)));
        ByteBuf forwarded = Unpooled.buffer();
        MapSection.LEASE_GRANTOR_TERMS.writeFields(
                forwarded, MAP.withProperties(MAP.getProperties().withLeaseGrantorTerms(decoded)));

        assertThat(decoded.stream().filter(term -> term.siteId() == 0))
                .map(LeaseGrantorTerm::firstEpoch)
                .containsExactly(0, 3, 5, 6);
        assertThat(MapSection.LEASE_GRANTOR_TERMS
                        .readFields(forwarded, MAP)
                        .getProperties()
                        .leaseGrantorTerms())
                .isEqualTo(TERMS);
    }

    @Test
    void readsTheUninformedLeaseGrantorsOfAStoredMap() {
        ByteBuf stored = Unpooled.buffer();
        TERMS.forEach(term -> ContextCodec.writeNodeSet(stored, term.uninformedIds()));
        ClusterMap base = MAP.withProperties(MAP.getProperties()
                .withLeaseGrantorTerms(TERMS.stream()
                        .map(term -> term.withUninformedIds(NodeSet.EMPTY))
                        .toList()));

        assertThat(MapSection.UNINFORMED_LEASE_GRANTORS
                        .readFields(stored, base)
                        .getProperties()
                        .leaseGrantorTerms())
                .isEqualTo(TERMS);
    }

    @Test
    void keepsKeyspaceSettingsOfAnyTag() {
        TaggedFields settings = TaggedFields.EMPTY.withValue(1, 24).withValue(900, Long.MAX_VALUE);
        List<Keyspace> keyspaces =
                List.of(new Keyspace("", 3, List.of(), true, settings), new Keyspace("carts", 3, List.of()));

        ClusterMap decoded = ClusterMapCodec.fromBytes(ClusterMapCodec.toBytes(MAP.withKeyspaces(keyspaces)));

        assertThat(decoded.getKeyspaces()).isEqualTo(keyspaces);
        assertThat(decoded.getKeyspaces())
                .map(keyspace -> keyspace.settings().getValue(1))
                .containsExactly(24L, 0L);
    }
}

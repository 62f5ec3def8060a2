package io.causalkv.core.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.TaggedFields;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.RegistrarTerm;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class MapSectionTest {
    private static final ClusterMap MAP = new ClusterMap(7, 6, List.of(), List.of(), List.of(), List.of(), List.of());
    /** The first has a silent majority of which one node is still in the map, and the third is a later term of its site. */
    private static final List<RegistrarTerm> TERMS = List.of(
            new RegistrarTerm(0, 0, List.of(0, 1, 7), NodeSet.of(1, 7)),
            new RegistrarTerm(0, 3, List.of(0)),
            new RegistrarTerm(0, 5, List.of(8), NodeSet.of(8)),
            new RegistrarTerm(0, 6, List.of(2)));

    @Test
    void keepsTheUninformedRegistrarsOfAMapThatANodeOfFeatureLevel2Forwards() {
        ClusterMap map = MAP.withProperties(MAP.getProperties().withRegistrarTerms(TERMS));
        ByteBuf sent = Unpooled.buffer();
        MapSection.REGISTRAR_TERMS.writeFields(sent, map);

        // Such a node decodes this section as a list of terms, and no later section.
        List<RegistrarTerm> decoded = Fields.readList(
                sent,
                input -> new RegistrarTerm(
                        Fields.readVarInt(input),
                        Fields.readVarInt(input),
                        Fields.readList(input, Fields::readNodeId)));
        ByteBuf forwarded = Unpooled.buffer();
        MapSection.REGISTRAR_TERMS.writeFields(
                forwarded, MAP.withProperties(MAP.getProperties().withRegistrarTerms(decoded)));

        assertThat(decoded.stream().filter(term -> term.siteId() == 0))
                .map(RegistrarTerm::firstEpoch)
                .containsExactly(0, 3, 5, 6);
        assertThat(MapSection.REGISTRAR_TERMS
                        .readFields(forwarded, MAP)
                        .getProperties()
                        .registrarTerms())
                .isEqualTo(TERMS);
    }

    @Test
    void readsTheUninformedRegistrarsOfAStoredMap() {
        ByteBuf stored = Unpooled.buffer();
        TERMS.forEach(term -> ContextCodec.writeNodeSet(stored, term.uninformedIds()));
        ClusterMap base = MAP.withProperties(MAP.getProperties()
                .withRegistrarTerms(TERMS.stream()
                        .map(term -> term.withUninformedIds(NodeSet.EMPTY))
                        .toList()));

        assertThat(MapSection.UNINFORMED_REGISTRARS
                        .readFields(stored, base)
                        .getProperties()
                        .registrarTerms())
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

package io.causalkv.core.wire;

import static io.causalkv.core.wire.Fields.readVarInt;
import static io.causalkv.core.wire.Fields.writeVarLong;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.ClusterProperties;
import io.netty.buffer.ByteBuf;

/**
 * The fields that a {@link ClusterMap} has gained since format version 1. Each section has a tag, which is never reused,
 * and a length, so a client skips the sections of later releases.
 */
enum MapSection {
    FEATURE_LEVEL(1) {
        @Override
        void writeFields(ByteBuf output, ClusterMap map) {
            if (map.getProperties().featureLevel() != ClusterProperties.DEFAULT.featureLevel()) {
                writeVarLong(output, map.getProperties().featureLevel());
            }
        }

        @Override
        ClusterMap readFields(ByteBuf input, ClusterMap map) {
            return map.withProperties(new ClusterProperties(readVarInt(input)));
        }
    };

    private final int tag;

    MapSection(int tag) {
        this.tag = tag;
    }

    int getTag() {
        return tag;
    }

    /** Writes nothing if the fields have their default values, which omits the section. */
    abstract void writeFields(ByteBuf output, ClusterMap map);

    /** Returns a copy of {@code map} with the fields that {@code input} holds. */
    abstract ClusterMap readFields(ByteBuf input, ClusterMap map);
}

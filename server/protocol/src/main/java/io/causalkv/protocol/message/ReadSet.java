package io.causalkv.protocol.message;

import io.causalkv.core.Key;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.model.Watermarks;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The keys that a leader has read for one proposal, and its watermarks at that time. */
public record ReadSet(List<Key> keys, List<Watermarks> watermarks) {
    public static final ReadSet EMPTY = new ReadSet(List.of(), List.of());

    static void writeReadSet(ByteBuf output, ReadSet reads) {
        Fields.writeList(output, reads.keys, Fields::writeKey);
        Fields.writeList(output, reads.watermarks, ReplicaFields::writeWatermarks);
    }

    static ReadSet readReadSet(ByteBuf input) {
        return new ReadSet(
                Fields.readList(input, Fields::readKey), Fields.readList(input, ReplicaFields::readWatermarks));
    }
}

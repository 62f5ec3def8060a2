package io.causalkv.protocol.message;

import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.model.ReadScope;
import io.causalkv.protocol.model.Watermarks;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The keys that a leader has read for one proposal, and its watermarks at that time. */
public record ReadSet(ReadScope scope, List<Watermarks> watermarks) {
    public static final ReadSet EMPTY = new ReadSet(ReadScope.EMPTY, List.of());

    static void writeReadSet(ByteBuf output, ReadSet reads) {
        Fields.writeList(output, reads.scope.keys(), Fields::writeKey);
        output.writeBoolean(reads.scope.isWholePartition());
        Fields.writeList(output, reads.watermarks, ReplicaFields::writeWatermarks);
    }

    static ReadSet readReadSet(ByteBuf input) {
        return new ReadSet(
                new ReadScope(Fields.readList(input, Fields::readKey), input.readBoolean()),
                Fields.readList(input, ReplicaFields::readWatermarks));
    }
}

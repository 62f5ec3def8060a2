package io.causalkv.protocol.message;

import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.model.ClosedGuards;
import io.causalkv.protocol.model.Guard;
import io.netty.buffer.ByteBuf;

/** The encodings of a {@link Guard} and of {@link ClosedGuards}. */
final class GuardFields {
    private GuardFields() {}

    static void writeGuard(ByteBuf output, Guard guard) {
        Fields.writeKey(output, guard.firstKey());
        Fields.writeList(output.writeLong(guard.seed()), guard.items(), (buffer, item) -> {
            buffer.writeLong(item.digest()).writeBoolean(item.isMaskable());
            Fields.writeVersion(buffer, item.base());
            Fields.writeVersion(buffer, item.result());
        });
    }

    static Guard readGuard(ByteBuf input) {
        return new Guard(
                Fields.readKey(input),
                input.readLong(),
                Fields.readList(
                        input,
                        buffer -> new Guard.Item(
                                buffer.readLong(),
                                buffer.readBoolean(),
                                Fields.readVersion(buffer),
                                Fields.readVersion(buffer))));
    }

    static void writeGuards(ByteBuf output, ClosedGuards guards) {
        Fields.writeList(output.writeLong(guards.floor()), guards.guards(), GuardFields::writeGuard);
    }

    static ClosedGuards readGuards(ByteBuf input) {
        return new ClosedGuards(input.readLong(), Fields.readList(input, GuardFields::readGuard));
    }
}

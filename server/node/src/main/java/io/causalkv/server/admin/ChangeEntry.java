package io.causalkv.server.admin;

import io.causalkv.core.Version;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;

/** As a {@link DumpEntry}, but with a hash that tells the key from the others of its {@link DigestRange}. */
public record ChangeEntry(long keyHash, Version version, boolean tombstone, int valueChecksum) {
    static ChangeEntry of(DumpEntry entry) {
        long keyHash = entry.key().getLocator() << Integer.SIZE
                | Integer.toUnsignedLong(DumpEntry.computeChecksum(entry.key().getEncoded()));
        return new ChangeEntry(keyHash, entry.version(), entry.tombstone(), entry.valueChecksum());
    }

    /** The digest of a set of entries is the sum of theirs. */
    long computeDigest() {
        return DumpEntry.computeDigest(keyHash, tombstone ? 1 : 0, version, valueChecksum);
    }

    static void writeEntry(ByteBuf output, ChangeEntry entry) {
        Fields.writeVersion(output.writeLong(entry.keyHash), entry.version);
        output.writeBoolean(entry.tombstone).writeInt(entry.valueChecksum);
    }

    static ChangeEntry readEntry(ByteBuf input) {
        return new ChangeEntry(input.readLong(), Fields.readVersion(input), input.readBoolean(), input.readInt());
    }
}

package io.causalkv.core.wire;

import static io.causalkv.core.wire.ContextCodec.readClientContext;
import static io.causalkv.core.wire.ContextCodec.writeContext;
import static io.causalkv.core.wire.Fields.createMalformed;
import static io.causalkv.core.wire.Fields.readBytes;
import static io.causalkv.core.wire.Fields.readEnum;
import static io.causalkv.core.wire.Fields.readKey;
import static io.causalkv.core.wire.Fields.readNullableBytes;
import static io.causalkv.core.wire.Fields.readString;
import static io.causalkv.core.wire.Fields.readVarInt;
import static io.causalkv.core.wire.Fields.readVersion;
import static io.causalkv.core.wire.Fields.writeBytes;
import static io.causalkv.core.wire.Fields.writeKey;
import static io.causalkv.core.wire.Fields.writeNullableBytes;
import static io.causalkv.core.wire.Fields.writeString;
import static io.causalkv.core.wire.Fields.writeVarLong;
import static io.causalkv.core.wire.Fields.writeVersion;

import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.Limits;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The encoding of a {@link Request}: a type byte, the id and the fields. On a connection, a 4-byte length precedes it.
 */
public final class RequestCodec {
    public static final int WIRE_VERSION = WireVersion.LATEST.getNumber();

    /** A hello starts with this version, which every node accepts, and offers a higher one in its last field. */
    private static final int BASE_WIRE_VERSION = WireVersion.V2.getNumber();

    private static final int HELLO = 1;
    private static final int PING = 2;
    private static final int FETCH_MAP = 3;
    private static final int GET = 4;
    private static final int SCAN = 5;
    private static final int WRITE = 6;
    private static final int COMPACT = 7;
    private static final int ADMIN = 8;
    private static final int FETCH_MAP_CHUNKS = 9;
    private static final int WRITE_BATCH = 80;
    private static final int TRANSACT = 170;
    private static final int TRANSACT_WITH_BOUNDS = 171;
    private static final int LIST_PARTITIONS = 230;
    private static final int READ_CHANGES = 231;
    private static final int LAST_RESORT_FLAG = 1;
    private static final int STABLE_FLAG = 2;
    private static final int DESCENDING_FLAG = 4;
    private static final int UNMASKED_FLAG = 8;
    private static final int FIRST_FIELD_FLAG = 16;
    private static final int BACKDATED_FLAG = 1;
    private static final int DEADLINE_FLAG = 2;
    private static final List<Request.ReadMode> READ_MODES = List.of(Request.ReadMode.values());

    private RequestCodec() {}

    public static void writeRequest(ByteBuf output, Request request) {
        if (request instanceof Request.Get get) {
            writeKey(writeHeader(output, GET, request), get.key());
            writeContext(output, get.context());
            output.writeByte(get.mode().ordinal()).writeByte(toReadFlags(get.lastResort(), get.stable()));
        } else if (request instanceof Request.Write write) {
            if (write.isBatch()) {
                WriteItemCodec.writeBatch(writeHeader(output, WRITE_BATCH, request), write.items());
            } else {
                writeKey(writeHeader(output, WRITE, request), write.key());
                writeNullableBytes(output, write.value());
                Fields.writeExpiry(output, write.expiry());
                writeVersion(output, write.version());
            }
            writeContext(output, write.context());
            int flags = (write.backdated() ? BACKDATED_FLAG : 0) | (write.deadlineMicros() == 0 ? 0 : DEADLINE_FLAG);
            if (flags != 0) {
                output.writeByte(flags);
            }
            if (write.deadlineMicros() != 0) {
                output.writeLong(write.deadlineMicros());
            }
        } else if (request instanceof Request.Scan scan) {
            Key end = scan.range().end();
            writeKey(writeHeader(output, SCAN, request), scan.range().start());
            writeNullableBytes(output, end == null ? null : end.getSortKey());
            writeVarLong(output, scan.limit());
            writeContext(output, scan.context());
            output.writeByte(toReadFlags(scan.lastResort(), scan.stable())
                    | (scan.range().isDescending() ? DESCENDING_FLAG : 0)
                    | (scan.mode() == Request.ScanMode.UNMASKED ? UNMASKED_FLAG : 0)
                    | (scan.mode() == Request.ScanMode.FIRST_FIELD ? FIRST_FIELD_FLAG : 0));
            if (scan.snapshotId() != Request.Scan.SINGLE_PAGE) {
                output.writeLong(scan.snapshotId());
            }
        } else if (request instanceof Request.Transact transact) {
            boolean hasBounds = !transact.bounds().equals(AttemptBounds.NONE);
            TransactionCodec.writeTransaction(
                    writeHeader(output, hasBounds ? TRANSACT_WITH_BOUNDS : TRANSACT, request), transact.transaction());
            writeContext(output, transact.context());
            output.writeLong(transact.sessionStartMicros());
            if (hasBounds) {
                AttemptBounds.writeBounds(output, transact.bounds());
            }
        } else if (request instanceof Request.ListPartitions listing) {
            ShardReadCodec.writeListing(writeHeader(output, LIST_PARTITIONS, request), listing);
        } else if (request instanceof Request.ReadChanges read) {
            ShardReadCodec.writeFeedRead(writeHeader(output, READ_CHANGES, request), read);
        } else if (request instanceof Request.Compact compact) {
            writeContext(writeHeader(output, COMPACT, request), compact.context());
        } else if (request instanceof Request.Hello hello) {
            writeHeader(output, HELLO, request)
                    .writeShort(Math.min(hello.wireVersion(), BASE_WIRE_VERSION))
                    .writeInt(hello.clusterId());
            writeString(output, hello.site());
            writeString(output, hello.user());
            writeString(output, hello.password());
            output.writeInt(hello.nodeId()).writeBoolean(hello.administrative());
            if (hello.wireVersion() > BASE_WIRE_VERSION) {
                output.writeShort(hello.wireVersion());
                if (hello.forwarded()) {
                    output.writeBoolean(true);
                }
            }
        } else if (request instanceof Request.Admin admin) {
            writeString(writeHeader(output, ADMIN, request), admin.command());
            writeBytes(output, admin.payload());
        } else if (request instanceof Request.FetchMap fetch
                && !fetch.knownChunkHashes().isEmpty()) {
            Fields.writeList(
                    writeHeader(output, FETCH_MAP_CHUNKS, request), fetch.knownChunkHashes(), ByteBuf::writeLong);
        } else {
            writeHeader(output, request instanceof Request.Ping ? PING : FETCH_MAP, request);
        }
    }

    /** Reads one request; use with {@link Fields#decodeFully}. */
    public static Request readRequest(ByteBuf input) {
        int type = input.readUnsignedByte();
        long id = input.readLong();
        return switch (type) {
            case GET -> readGet(input, id);
            case WRITE -> readWrite(input, id);
            case WRITE_BATCH -> finishWrite(input, id, WriteItemCodec.readBatch(input, Limits.MAX_BATCH_ITEMS));
            case SCAN -> readScan(input, id);
            case TRANSACT, TRANSACT_WITH_BOUNDS ->
                new Request.Transact(
                        id,
                        TransactionCodec.readTransaction(input),
                        readClientContext(input),
                        input.readLong(),
                        type == TRANSACT ? AttemptBounds.NONE : AttemptBounds.readBounds(input));
            case LIST_PARTITIONS -> ShardReadCodec.readListing(input, id);
            case READ_CHANGES -> ShardReadCodec.readFeedRead(input, id);
            case COMPACT -> new Request.Compact(id, readClientContext(input));
            case HELLO -> readHello(input, id);
            case PING -> new Request.Ping(id);
            case FETCH_MAP_CHUNKS -> new Request.FetchMap(id, readChunkHashes(input));
            case FETCH_MAP -> new Request.FetchMap(id);
            case ADMIN -> new Request.Admin(id, readString(input), readBytes(input));
            default -> throw createMalformed("unknown request type " + type);
        };
    }

    /** Reads only the key of a {@link Request.Get}. Returns null for any other request. */
    public static @Nullable Key readKeyOfGet(ByteBuf input) {
        return input.readUnsignedByte() == GET ? readKey(input.skipBytes(Long.BYTES)) : null;
    }

    /** Returns whether {@code type}, the first byte of a request, is that of a request with a context. */
    public static boolean isDataRequest(int type) {
        return type == GET
                || type == SCAN
                || type == WRITE
                || type == WRITE_BATCH
                || type == TRANSACT
                || type == TRANSACT_WITH_BOUNDS
                || type == LIST_PARTITIONS
                || type == READ_CHANGES
                || type == COMPACT;
    }

    private static Request.Hello readHello(ByteBuf input, long id) {
        int wireVersion = WireVersion.fromNumber(input.readUnsignedShort()).getNumber();
        int clusterId = input.readInt();
        String site = readString(input);
        String user = readString(input);
        String password = readString(input);
        int nodeId = input.readInt();
        boolean administrative = input.readBoolean();
        boolean forwarded = false;
        if (input.isReadable(Short.BYTES)) {
            wireVersion = Math.max(wireVersion, Math.min(input.readUnsignedShort(), WIRE_VERSION));
            forwarded = wireVersion > BASE_WIRE_VERSION && input.isReadable() && input.readBoolean();
        }
        // A later client can add trailing fields, and still connect to this release.
        input.skipBytes(input.readableBytes());
        return new Request.Hello(id, wireVersion, clusterId, site, user, password, nodeId, administrative, forwarded);
    }

    private static List<Long> readChunkHashes(ByteBuf input) {
        return LongStream.generate(input::readLong)
                .limit(readVarInt(input, ChunkedMap.MAX_CHUNK_COUNT))
                .boxed()
                .toList();
    }

    private static ByteBuf writeHeader(ByteBuf output, int type, Request request) {
        return output.writeByte(type).writeLong(request.id());
    }

    private static int toReadFlags(boolean lastResort, boolean stable) {
        return (lastResort ? LAST_RESORT_FLAG : 0) | (stable ? STABLE_FLAG : 0);
    }

    private static Request readGet(ByteBuf input, long id) {
        Key key = readKey(input);
        Context context = readClientContext(input);
        Request.ReadMode mode = readEnum(input, READ_MODES);
        int flags = input.readByte();
        return new Request.Get(id, key, context, mode, (flags & LAST_RESORT_FLAG) != 0, (flags & STABLE_FLAG) != 0);
    }

    private static Request readWrite(ByteBuf input, long id) {
        Key key = readKey(input);
        byte[] value = readValue(input);
        long expiry = Fields.readExpiry(input);
        return finishWrite(input, id, List.of(new WriteItem(key, readVersion(input), value, expiry)));
    }

    /** Reads the fields that follow the items. */
    private static Request finishWrite(ByteBuf input, long id, List<WriteItem> items) {
        Context context = readClientContext(input);
        int flags = input.isReadable() ? input.readByte() : 0;
        return new Request.Write(
                id, items, context, (flags & BACKDATED_FLAG) != 0, (flags & DEADLINE_FLAG) == 0 ? 0 : input.readLong());
    }

    private static Request readScan(ByteBuf input, long id) {
        KeyRange range = readRange(input);
        int limit = readVarInt(input, Limits.MAX_SCAN_ITEMS);
        Context context = readClientContext(input);
        int flags = input.readByte();
        return new Request.Scan(
                id,
                (flags & DESCENDING_FLAG) == 0 ? range : range.reverseOrder(),
                limit,
                context,
                (flags & LAST_RESORT_FLAG) != 0,
                (flags & STABLE_FLAG) != 0,
                input.isReadable() ? input.readLong() : Request.Scan.SINGLE_PAGE,
                toScanMode(flags));
    }

    private static Request.ScanMode toScanMode(int flags) {
        if ((flags & UNMASKED_FLAG) != 0) {
            return Request.ScanMode.UNMASKED;
        }
        return (flags & FIRST_FIELD_FLAG) == 0 ? Request.ScanMode.MASKED : Request.ScanMode.FIRST_FIELD;
    }

    private static byte @Nullable [] readValue(ByteBuf input) {
        byte[] value = readNullableBytes(input);
        Limits.checkValueSize(value == null ? 0 : value.length);
        return value;
    }

    private static KeyRange readRange(ByteBuf input) {
        Key start = readKey(input);
        byte[] endSortKey = readNullableBytes(input);
        return new KeyRange(start, endSortKey == null ? null : start.withSortKey(endSortKey));
    }
}

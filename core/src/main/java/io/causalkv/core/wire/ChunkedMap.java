package io.causalkv.core.wire;

import io.causalkv.core.Limits;
import io.causalkv.core.map.ClusterMap;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An encoded map, cut into chunks so that a client fetches only those that it lacks. A cut depends only on the bytes
 * before it, so an edit changes only the chunks around it, and a node needs no history of maps. Immutable.
 */
public final class ChunkedMap {
    private static final int MIN_CHUNK_BYTES = 256;
    static final int MAX_CHUNK_COUNT = Limits.MAX_FRAME_BYTES / MIN_CHUNK_BYTES;
    /** A chunk ends where this many bits of the rolling hash are zero, which is once in 512 bytes. */
    private static final int BOUNDARY_BIT_COUNT = 9;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final List<Long> hashes;
    private final Map<Long, byte[]> chunksByHash = new LinkedHashMap<>();

    private ChunkedMap(List<byte[]> chunks) {
        hashes = chunks.stream().map(ChunkedMap::hashChunk).toList();
        for (int index = 0; index < chunks.size(); index++) {
            chunksByHash.put(hashes.get(index), chunks.get(index));
        }
    }

    public static ChunkedMap encodeMap(ClusterMap map) {
        byte[] bytes = ClusterMapCodec.toBytes(map);
        List<byte[]> chunks = new ArrayList<>();
        long rollingHash = 0;
        int startOffset = 0;
        for (int endOffset = 1; endOffset <= bytes.length; endOffset++) {
            // The shift drops a byte from the hash after 64 more.
            rollingHash = (rollingHash << 1) + bytes[endOffset - 1] * HASH_MULTIPLIER;
            boolean isBoundary = endOffset - startOffset >= MIN_CHUNK_BYTES
                    && Long.numberOfLeadingZeros(rollingHash) >= BOUNDARY_BIT_COUNT;
            if (isBoundary || endOffset == bytes.length) {
                chunks.add(Arrays.copyOfRange(bytes, startOffset, endOffset));
                startOffset = endOffset;
            }
        }
        return new ChunkedMap(chunks);
    }

    public ClusterMap decodeMap() {
        var bytes = new ByteArrayOutputStream();
        hashes.forEach(hash -> bytes.writeBytes(chunksByHash.get(hash)));
        return ClusterMapCodec.fromBytes(bytes.toByteArray());
    }

    /** Returns the request of a client that has this map. */
    public Request.FetchMap createRequest(long id) {
        return new Request.FetchMap(id, hashes);
    }

    /** Returns the reply of a node that has this map. */
    public Reply.MapChunks createReply(Request.FetchMap request) {
        Map<Long, byte[]> missingChunks = new LinkedHashMap<>(chunksByHash);
        request.knownChunkHashes().forEach(missingChunks::remove);
        return new Reply.MapChunks(request.id(), hashes, List.copyOf(missingChunks.values()));
    }

    /** Returns the node's map, or null if {@code reply} answers the request of another map and lacks a chunk. */
    public @Nullable ChunkedMap applyReply(Reply.MapChunks reply) {
        Map<Long, byte[]> availableChunks = new HashMap<>(chunksByHash);
        reply.missingChunks().forEach(chunk -> availableChunks.put(hashChunk(chunk), chunk));
        return availableChunks.keySet().containsAll(reply.chunkHashes())
                ? new ChunkedMap(
                        reply.chunkHashes().stream().map(availableChunks::get).toList())
                : null;
    }

    private static long hashChunk(byte[] chunk) {
        try {
            return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(chunk))
                    .getLong();
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("the Java platform lacks SHA-256", e);
        }
    }
}

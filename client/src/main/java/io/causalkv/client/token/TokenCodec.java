package io.causalkv.client.token;

import io.causalkv.client.engine.SessionState;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.ContextCodec;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the sessions of one cluster as tokens. Thread-safe.
 *
 * <p>A token has a header byte (format version and flags), the cluster id (4 bytes), the context, the version floor if
 * there is one, and then either a CRC32C (4 bytes) or a key id (1) and a truncated HMAC-SHA256 (12). The
 * text form is base64url without padding.
 *
 * <p>The floor is stored as its offset from the context's highest position. In format 2, a floor at or below that position has the
 * offset minus 1, which release 0.4.0 ignores, and the session's start time in milliseconds follows the floor. Format 1 is written below feature level 5, and has
 * only one of the two: a negative floor is the start time. A token with a causal past and no start time counts as older than every loss.
 */
public final class TokenCodec {
    private static final int FORMAT_VERSION = 2;
    private static final int LEVEL_4_FORMAT_VERSION = 1;
    private static final int SIGNED_FLAG = 1;
    private static final int FLOOR_FLAG = 2;
    private static final int FLAG_BITS = 2;
    private static final int CHECKSUM_BYTES = 4;
    private static final int SIGNATURE_BYTES = 12;
    private static final int MIN_BODY_BYTES = 15;
    private static final int MAX_TEXT_LENGTH = 512 << 10;

    /** How far a token may be ahead of the importer's estimate of cluster time. */
    private static final long MAX_AHEAD_MICROS = 10_000_000;

    private final int clusterId;
    private final Supplier<List<TokenKey>> currentKeys;
    private final boolean unsignedAccepted;
    private final BooleanSupplier hasLevel5;

    /**
     * Creates a codec for feature level 5.
     *
     * @param keys the first signs and all verify; if there is none, tokens have a checksum instead
     */
    public TokenCodec(int clusterId, List<TokenKey> keys) {
        this(clusterId, () -> keys, false, () -> true);
    }

    /**
     * Creates a codec whose keys may change.
     *
     * @param unsignedAccepted whether a token with only a checksum is valid although there are keys
     * @param hasLevel5 whether the cluster is at feature level 5, so that all its nodes and clients read format 2
     */
    public TokenCodec(
            int clusterId, Supplier<List<TokenKey>> currentKeys, boolean unsignedAccepted, BooleanSupplier hasLevel5) {
        this.hasLevel5 = hasLevel5;
        this.clusterId = clusterId;
        this.currentKeys = currentKeys;
        this.unsignedAccepted = unsignedAccepted;
    }

    public int getClusterId() {
        return clusterId;
    }

    /**
     * Encodes the session exactly. The result of {@link io.causalkv.client.engine.ClientEngine#compactSession} takes
     * fewer than 1,024 characters.
     */
    public String encodeText(SessionState session) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(encodeBytes(session));
    }

    /** As {@link #encodeText}, without the base64url encoding. */
    public byte[] encodeBytes(SessionState session) {
        List<TokenKey> keys = currentKeys.get();
        Context context = session.getContext();
        int formatVersion = hasLevel5.getAsBoolean() ? FORMAT_VERSION : LEVEL_4_FORMAT_VERSION;
        long startMicros = session.getStartMicros();
        long startMillis =
                context.getMaxPosition() == 0 || startMicros == SessionState.NOT_STARTED ? 0 : startMicros / 1000;
        long versionFloor = session.getVersionFloor();
        long floorField = versionFloor - context.getMaxPosition();
        if (floorField <= 0 && formatVersion == LEVEL_4_FORMAT_VERSION) {
            floorField = -startMillis;
        } else if (floorField <= 0) {
            floorField = versionFloor == 0 ? 0 : floorField - 1;
        }
        ByteBuf output = Unpooled.buffer(64);
        output.writeByte(
                formatVersion << FLAG_BITS | (keys.isEmpty() ? 0 : SIGNED_FLAG) | (floorField != 0 ? FLOOR_FLAG : 0));
        ContextCodec.writeContext(output.writeInt(clusterId), context);
        if (floorField != 0) {
            Fields.writeVarLong(output, floorField);
        }
        if (formatVersion == FORMAT_VERSION) {
            Fields.writeVarLong(output, startMillis);
        }
        if (keys.isEmpty()) {
            output.writeInt(computeChecksum(output.array(), output.writerIndex()));
        } else {
            TokenKey key = keys.get(0);
            output.writeByte(key.getId());
            output.writeBytes(key.computeSignature(output.array(), output.writerIndex()), 0, SIGNATURE_BYTES);
        }
        return ByteBufUtil.getBytes(output);
    }

    /**
     * Verifies and decodes a token.
     *
     * @param clusterTimeMicros the cluster's time, or 0 if it is unknown
     * @throws InvalidInputException with the code TOKEN_INVALID, UNSUPPORTED_VERSION, FOREIGN_CLUSTER or
     *     TOKEN_FROM_FUTURE
     */
    public SessionState decodeText(String token, long clusterTimeMicros) {
        return decodeBytes(decodeBase64(token), clusterTimeMicros);
    }

    /** As {@link #decodeText}, for the result of {@link #encodeBytes}. */
    public SessionState decodeBytes(byte[] token, long clusterTimeMicros) {
        SessionState session = tryDecodeBytes(token, clusterTimeMicros);
        if (session == null) {
            throw createInvalid(
                    "token's signature matches none of the " + currentKeys.get().size() + " configured keys");
        }
        return session;
    }

    /** As {@link #decodeBytes}, but returns null for a token that is signed with none of this codec's keys. */
    public @Nullable SessionState tryDecodeBytes(byte[] token, long clusterTimeMicros) {
        TokenContents contents = inspectBytes(token);
        if (contents.clusterId() != clusterId) {
            throw new InvalidInputException(
                    ErrorCode.FOREIGN_CLUSTER,
                    String.format(
                            Locale.ROOT,
                            "token is from cluster %08x, but this is cluster %08x; a restore also changes the id",
                            contents.clusterId(),
                            clusterId));
        }
        List<TokenKey> keys = currentKeys.get();
        if (!contents.signed() && !keys.isEmpty() && !unsignedAccepted) {
            throw createInvalid("token is not signed, and signing keys are configured");
        }
        if (contents.signed() && !isSignedWith(token, keys)) {
            return null;
        }
        var session = new SessionState(contents.context(), contents.versionFloor(), contents.startMicros());
        if (isAheadOfTime(session, clusterTimeMicros)) {
            long aheadMicros = session.getMaxTimestamp() - clusterTimeMicros;
            throw new InvalidInputException(
                    ErrorCode.TOKEN_FROM_FUTURE,
                    String.format(Locale.ROOT, "token is %d s ahead of the cluster's time", aheadMicros / 1_000_000));
        }
        return session;
    }

    /** Returns whether the token of {@code session} is refused at {@code clusterTimeMicros}, which is 0 if unknown. */
    public static boolean isAheadOfTime(SessionState session, long clusterTimeMicros) {
        return clusterTimeMicros != 0 && session.getMaxTimestamp() - clusterTimeMicros > MAX_AHEAD_MICROS;
    }

    /** Decodes a token of any cluster for display, without verifying its signature. */
    public static TokenContents inspectText(String token) {
        return inspectBytes(decodeBase64(token));
    }

    private static TokenContents inspectBytes(byte[] token) {
        boolean signed = token.length > 0 && (token[0] & SIGNED_FLAG) != 0;
        int bodyLength = token.length - (signed ? 1 + SIGNATURE_BYTES : CHECKSUM_BYTES);
        if (bodyLength < MIN_BODY_BYTES) {
            throw createInvalid("token is truncated: it has " + token.length + " bytes");
        }
        if (!signed && ByteBuffer.wrap(token).getInt(bodyLength) != computeChecksum(token, bodyLength)) {
            throw createInvalid("token is truncated or corrupt: its checksum is wrong");
        }
        int formatVersion = (token[0] & 0xFF) >> FLAG_BITS;
        if (formatVersion != FORMAT_VERSION && formatVersion != LEVEL_4_FORMAT_VERSION) {
            throw new InvalidInputException(
                    ErrorCode.UNSUPPORTED_VERSION,
                    String.format(
                            Locale.ROOT,
                            "token has format version %d; this release reads versions 1 to %d",
                            formatVersion,
                            FORMAT_VERSION));
        }
        try {
            return Fields.decodeFully(Unpooled.wrappedBuffer(token, 0, bodyLength), TokenCodec::readBody);
        } catch (InvalidInputException e) {
            throw createInvalid("token is truncated or corrupt");
        }
    }

    private static TokenContents readBody(ByteBuf input) {
        int header = input.readByte();
        int tokenClusterId = input.readInt();
        Context context = ContextCodec.readClientContext(input);
        long floorField = (header & FLOOR_FLAG) == 0 ? 0 : Fields.readVarLong(input);
        long startMillis = header >> FLAG_BITS == FORMAT_VERSION ? Fields.readVarLong(input) : Math.max(0, -floorField);
        if (startMillis < 0 || startMillis > ContextCodec.MAX_POSITION / 1000) {
            throw Fields.createMalformed("startMillis=" + startMillis + " is out of range");
        }
        long versionFloor = floorField > 0 ? context.getMaxPosition() + floorField : 0;
        if (floorField < 0 && header >> FLAG_BITS == FORMAT_VERSION) {
            versionFloor = Math.max(0, context.getMaxPosition() + floorField + 1);
        }
        long startMicros = context.getMaxPosition() == 0 ? SessionState.NOT_STARTED : startMillis * 1000;
        return new TokenContents(tokenClusterId, context, versionFloor, startMicros, (header & SIGNED_FLAG) != 0);
    }

    /** Returns whether one of {@code keys} has signed {@code token}, for which {@link #tryDecodeBytes} returned null. */
    public static boolean isSignedWith(byte[] token, List<TokenKey> keys) {
        int signedLength = token.length - SIGNATURE_BYTES;
        for (TokenKey key : keys) {
            if (key.getId() == token[signedLength - 1]
                    && MessageDigest.isEqual(
                            Arrays.copyOfRange(token, signedLength, token.length),
                            Arrays.copyOf(key.computeSignature(token, signedLength), SIGNATURE_BYTES))) {
                return true;
            }
        }
        return false;
    }

    /** Returns the binary form of a token. */
    public static byte[] decodeBase64(String token) {
        if (token.length() > MAX_TEXT_LENGTH) {
            throw createInvalid(String.format(
                    Locale.ROOT, "token has %d characters; the limit is %d", token.length(), MAX_TEXT_LENGTH));
        }
        try {
            return Base64.getUrlDecoder().decode(token);
        } catch (IllegalArgumentException e) {
            throw createInvalid("token is truncated or is not base64url text");
        }
    }

    private static int computeChecksum(byte[] bytes, int length) {
        var checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    private static InvalidInputException createInvalid(String message) {
        return new InvalidInputException(ErrorCode.TOKEN_INVALID, message);
    }
}

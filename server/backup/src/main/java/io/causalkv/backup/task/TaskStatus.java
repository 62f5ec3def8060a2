package io.causalkv.backup.task;

import io.causalkv.backup.repository.BackupJson;
import io.causalkv.backup.store.StoreRefusedException;
import io.causalkv.protocol.backup.ExportException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The state of a task, which has ended if it has a result or a failure.
 *
 * @param rowCount the rows that it has handled so far
 * @param objectName if not null, the reply has the next bytes of this object
 */
record TaskStatus(
        long rowCount,
        @Nullable TaskResult result,
        @Nullable Failure failure,
        @Nullable String objectName) {
    /** An exception of a node, which the command throws again. */
    record Failure(String message, Kind kind, ExportException.@Nullable Kind exportKind) {
        enum Kind {
            TRANSIENT,
            REFUSED,
            INVALID_ARGUMENT
        }

        static Failure of(Exception error) {
            String message = Objects.requireNonNullElse(error.getMessage(), error.toString());
            return switch (error) {
                case ExportException failure -> new Failure(message, Kind.TRANSIENT, failure.getKind());
                case StoreRefusedException _ -> new Failure(message, Kind.REFUSED, null);
                case IllegalArgumentException _ -> new Failure(message, Kind.INVALID_ARGUMENT, null);
                default -> new Failure(message, Kind.TRANSIENT, null);
            };
        }

        void throwException(String nodeName) throws IOException {
            String text = nodeName + ": " + message;
            if (exportKind != null) {
                throw new ExportException(text, exportKind);
            }
            switch (kind) {
                case TRANSIENT -> throw new IOException(text);
                case REFUSED -> throw new StoreRefusedException(text);
                case INVALID_ARGUMENT -> throw new IllegalArgumentException(text);
            }
        }
    }

    record Reply(TaskStatus status, byte[] objectBytes) {
        byte[] toBytes() {
            byte[] json = BackupJson.encodeMessage(status);
            return ByteBuffer.allocate(Integer.BYTES + json.length + objectBytes.length)
                    .putInt(json.length)
                    .put(json)
                    .put(objectBytes)
                    .array();
        }

        static Reply fromBytes(byte[] bytes) {
            int jsonEnd = Integer.BYTES + ByteBuffer.wrap(bytes).getInt();
            return new Reply(
                    BackupJson.decodeMessage(Arrays.copyOfRange(bytes, Integer.BYTES, jsonEnd), TaskStatus.class),
                    Arrays.copyOfRange(bytes, jsonEnd, bytes.length));
        }
    }
}

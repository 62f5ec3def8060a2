package io.causalkv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Versioned;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.JsonGenerator;

final class ExportWriterTest {
    private static final long EXPIRY = 5_000_001;
    private static final long NONE = Versioned.NO_EXPIRY;

    @ParameterizedTest
    @ValueSource(longs = {200, ExportWriter.MAX_BUFFERED_BYTES})
    void repeatsHashExpiryInLinesOfItsFields(long maxBufferedBytes) throws Exception {
        var output = new ByteArrayOutputStream();
        Map<Key, Long> largeHashExpiries = writePass(output, maxBufferedBytes, Map.of());
        assertThat(largeHashExpiries).hasSize(maxBufferedBytes == 200 ? 1 : 0);
        if (!largeHashExpiries.isEmpty()) {
            output.reset();
            assertThat(writePass(output, maxBufferedBytes, largeHashExpiries)).isEqualTo(largeHashExpiries);
        }

        List<Long> hashExpiries = new ArrayList<>();
        JsonLines.parseLines(output.toByteArray(), (_, _, _, hashExpiry) -> hashExpiries.add(hashExpiry));

        assertThat(hashExpiries).containsExactly(NONE, EXPIRY, EXPIRY, EXPIRY, NONE, NONE);
    }

    @Test
    void omitsExpiryOfHashWithoutFields() throws Exception {
        Key hash = Key.of("carts", "alice");
        var output = new ByteArrayOutputStream();
        try (JsonGenerator generator = JsonLines.createGenerator(output)) {
            var writer = new ExportWriter(generator, ExportWriter.MAX_BUFFERED_BYTES, Map.of());
            writer.writeItem(hash, new byte[1], NONE);
            writer.writeItem(
                    PartitionHeader.createHeaderKey(hash),
                    Objects.requireNonNull(PartitionHeader.encodeHeader(0, EXPIRY)),
                    NONE);
            writer.writeItem(PartitionHeader.createTimerKey(hash), new byte[0], EXPIRY);
            writer.finishPass();
            assertThat(writer.getWrittenLineCount()).isOne();
        }

        var keys = new ArrayList<Key>();
        JsonLines.parseLines(output.toByteArray(), (key, _, _, _) -> keys.add(key));

        assertThat(keys).containsExactly(hash);
    }

    private static Map<Key, Long> writePass(
            ByteArrayOutputStream output, long maxBufferedBytes, Map<Key, Long> assumedExpiries) {
        Key hash = Key.of("carts", "alice");
        try (JsonGenerator generator = JsonLines.createGenerator(output)) {
            var writer = new ExportWriter(generator, maxBufferedBytes, assumedExpiries);
            writer.writeItem(hash, new byte[1], NONE);
            writer.writeItem(Key.of("carts", null, "alice", "book"), new byte[1], NONE);
            writer.writeItem(Key.of("carts", null, "alice", "pen"), new byte[1], NONE);
            writer.writeItem(
                    PartitionHeader.createHeaderKey(hash),
                    Objects.requireNonNull(PartitionHeader.encodeHeader(0, EXPIRY)),
                    NONE);
            writer.writeItem(PartitionHeader.createTimerKey(hash), new byte[0], EXPIRY);
            writer.writeItem(Key.of("carts", null, "bob", "book"), new byte[1], NONE);
            return writer.finishPass();
        }
    }
}

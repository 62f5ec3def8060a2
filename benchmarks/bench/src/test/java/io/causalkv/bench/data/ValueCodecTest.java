package io.causalkv.bench.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.causalkv.bench.workload.ValueSize;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;

final class ValueCodecTest {
    @Test
    void createsVerifiableJsonRecordsThatCompressAboutThreeTimes() throws IOException {
        var size = new ValueSize(600, 6000, ValueSize.Format.JSON);
        var compressed = new ByteArrayOutputStream();
        long byteCount = 0;
        for (int firstKeyId = 0; firstKeyId < 2000; firstKeyId += 16) {
            try (var block = new DeflaterOutputStream(compressed)) {
                for (int keyId = firstKeyId; keyId < firstKeyId + 16; keyId++) {
                    byte[] value = ValueCodec.createValue(size, keyId, keyId * 0x9E3779B97F4A7C15L);
                    assertThat(value).asString().matches("\\{\"id\":\"[0-9a-f]{16}\",.*\"description\":\"[a-z ]*\"}");
                    assertThat(ValueCodec.isIntact(size, keyId, value)).isTrue();
                    assertThat(ValueCodec.isIntact(size, keyId + 1, value)).isFalse();
                    block.write(value);
                    byteCount += value.length;
                }
            }
        }
        assertThat((double) byteCount / compressed.size()).isBetween(2.7, 4.0);
    }

    @Test
    void detectsAnyChangedByteTruncationAndWrongKey() {
        byte[] value = ValueCodec.createValue(ValueSize.ofConstant(101), 7, 42);

        assertThat(ValueCodec.isIntact(7, value)).isTrue();
        assertThat(ValueCodec.isIntact(8, value)).isFalse();
        assertThat(ValueCodec.isIntact(7, Arrays.copyOf(value, 96))).isFalse();
        for (int offset = 0; offset < value.length; offset++) {
            byte[] changed = value.clone();
            changed[offset] ^= 0x10;
            assertThat(ValueCodec.isIntact(7, changed)).as("offset %d", offset).isFalse();
        }
    }

    @Test
    void followsTheMedianAndP99() {
        int[] lengths = IntStream.range(0, 50_000)
                .map(writeId -> ValueCodec.createValue(new ValueSize(250, 2000), 1, writeId).length)
                .sorted()
                .toArray();

        assertThat(lengths[25_000]).isCloseTo(250, withinPercentage(3));
        assertThat(lengths[49_500]).isCloseTo(2000, withinPercentage(5));
    }

    @Test
    void producesIncompressibleValues() throws IOException {
        var compressed = new ByteArrayOutputStream();
        try (var output = new DeflaterOutputStream(compressed)) {
            for (int keyId = 0; keyId < 100; keyId++) {
                output.write(ValueCodec.createValue(ValueSize.ofConstant(1000), keyId, 0));
            }
        }

        assertThat(compressed.size()).isGreaterThan(99_000);
    }
}

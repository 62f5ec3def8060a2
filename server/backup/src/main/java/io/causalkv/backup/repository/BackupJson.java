package io.causalkv.backup.repository;

import io.causalkv.backup.store.ObjectStore;
import io.causalkv.backup.store.StoreRefusedException;
import io.causalkv.core.context.Context;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.core.wire.ContextCodec;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Objects;
import java.util.function.Function;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** Encodes records as JSON, by their components. A stored object is compressed with gzip, whose CRC exposes damage. */
public final class BackupJson {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .addModule(createModule(ClusterMap.class, ClusterMapCodec::toBytes, ClusterMapCodec::fromBytes))
            .addModule(createModule(
                    Context.class,
                    BackupJson::encodeContext,
                    bytes -> Fields.decodeFully(Unpooled.wrappedBuffer(bytes), ContextCodec::readContext)))
            .build();

    private BackupJson() {}

    public static byte[] encodeMessage(Object value) {
        return MAPPER.writeValueAsBytes(value);
    }

    public static <T> T decodeMessage(byte[] json, Class<T> type) {
        try {
            return MAPPER.readValue(json, type);
        } catch (JacksonException e) {
            throw Fields.createMalformed("invalid " + type.getSimpleName() + ": " + e.getOriginalMessage());
        }
    }

    static byte[] encodeObject(Object value) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            MAPPER.writeValue(output, value);
        }
        return bytes.toByteArray();
    }

    static <T> T readObject(ObjectStore store, String name, Class<T> type) throws IOException {
        byte[] bytes = readBytes(store, name);
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            // The mapper reads on to the end of the stream, where the CRC is checked.
            return MAPPER.readValue(input, type);
        } catch (IOException | JacksonException | IllegalArgumentException e) {
            String reason = e instanceof JacksonException invalid ? invalid.getOriginalMessage() : e.getMessage();
            throw new StoreRefusedException(
                    store.describeObject(name) + " is damaged: "
                            + Objects.requireNonNullElse(reason, "it is truncated"),
                    e);
        }
    }

    static byte[] readBytes(ObjectStore store, String name) throws IOException {
        try (InputStream input = store.openObject(name)) {
            return input.readAllBytes();
        }
    }

    private static byte[] encodeContext(Context context) {
        ByteBuf output = Unpooled.buffer();
        ContextCodec.writeContext(output, context);
        return ByteBufUtil.getBytes(output);
    }

    /** Represents {@code type} by its binary encoding, in Base64. */
    private static <T> SimpleModule createModule(
            Class<T> type, Function<T, byte[]> encoder, Function<byte[], T> decoder) {
        return new SimpleModule(type.getName())
                .addSerializer(type, new ValueSerializer<T>() {
                    @Override
                    public void serialize(T value, JsonGenerator generator, SerializationContext context) {
                        generator.writeBinary(encoder.apply(value));
                    }
                })
                .addDeserializer(type, new ValueDeserializer<T>() {
                    @Override
                    public T deserialize(JsonParser parser, DeserializationContext context) {
                        return decoder.apply(parser.getBinaryValue());
                    }
                });
    }
}

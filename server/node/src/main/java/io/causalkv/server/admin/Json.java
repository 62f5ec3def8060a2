package io.causalkv.server.admin;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.Fields;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/** The JSON encoding of administrative payloads, with snake_case names. The first use is slow: keep it off the loop. */
public final class Json {
    private static final JsonMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .addModule(new SimpleModule().addSerializer(NodeSet.class, new NodeSetSerializer()))
            .build();

    private Json() {}

    public static byte[] encode(Object value) {
        return MAPPER.writeValueAsBytes(value);
    }

    public static JsonNode toTree(Object value) {
        return MAPPER.valueToTree(value);
    }

    public static <T> T decode(byte[] json, Class<T> type) {
        try {
            return MAPPER.readValue(json, type);
        } catch (JacksonException e) {
            throw Fields.createMalformed("invalid %s: %s".formatted(type.getSimpleName(), e.getOriginalMessage()));
        }
    }

    private static final class NodeSetSerializer extends ValueSerializer<NodeSet> {
        @Override
        public void serialize(NodeSet nodes, JsonGenerator generator, SerializationContext context) {
            int[] nodeIds = nodes.stream().toArray();
            generator.writeArray(nodeIds, 0, nodeIds.length);
        }
    }
}

package io.causalkv.server.admin;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.Fields;
import java.util.Map;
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
            .propertyNamingStrategy(new FieldNames())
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

    /** Scripts read a node's diagnostics, so these fields keep their released names. */
    private static final class FieldNames extends PropertyNamingStrategies.SnakeCaseStrategy {
        private static final long serialVersionUID = 1;
        private static final Map<String, String> NAMES_BY_PROPERTY =
                Map.of("decidedThrough", "complete", "clockEpochMicros", "time_origin_micros");

        @Override
        public String translate(String property) {
            return NAMES_BY_PROPERTY.getOrDefault(property, super.translate(property));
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

package io.causalkv.checker.format;

import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The fields of one JSON object. Each is taken once, so those that remain are unknown or do not apply. */
final class LineFields {
    private final ObjectNode object;

    LineFields(JsonNode node) {
        if (!(node instanceof ObjectNode objectNode)) {
            throw new IllegalArgumentException("expected a JSON object");
        }
        object = objectNode;
    }

    boolean hasField(String field) {
        return object.has(field);
    }

    /** Takes a string or an integer, as text. */
    String takeName(String field) {
        JsonNode value = takeRequired(field);
        if (!value.isString() && !value.isIntegralNumber()) {
            throw new IllegalArgumentException("field '%s' must be a string or an integer".formatted(field));
        }
        return value.asString();
    }

    String takeChoice(String field, List<String> choices) {
        JsonNode value = takeRequired(field);
        if (!value.isString() || !choices.contains(value.stringValue())) {
            throw new IllegalArgumentException("field '%s' is %s; expected one of %s".formatted(field, value, choices));
        }
        return value.stringValue();
    }

    long takeLong(String field) {
        JsonNode value = takeRequired(field);
        if (!value.isIntegralNumber() || !value.canConvertToLong()) {
            throw new IllegalArgumentException("field '%s' must be a signed 64-bit integer".formatted(field));
        }
        return value.longValue();
    }

    long takeLong(String field, long defaultValue) {
        return object.has(field) ? takeLong(field) : defaultValue;
    }

    int takeInt(String field) {
        long value = takeLong(field);
        if (value != (int) value) {
            throw new IllegalArgumentException("field '%s' must be a signed 32-bit integer".formatted(field));
        }
        return (int) value;
    }

    int takeInt(String field, int defaultValue) {
        return object.has(field) ? takeInt(field) : defaultValue;
    }

    List<LineFields> takeObjects(String field) {
        JsonNode value = takeRequired(field);
        if (!value.isArray()) {
            throw new IllegalArgumentException("field '%s' must be an array".formatted(field));
        }
        var objects = new ArrayList<LineFields>();
        value.forEach(element -> objects.add(new LineFields(element)));
        return objects;
    }

    void checkAllTaken() {
        if (!object.isEmpty()) {
            throw new IllegalArgumentException("unexpected fields " + object.propertyNames());
        }
    }

    private JsonNode takeRequired(String field) {
        JsonNode value = object.remove(field);
        if (value == null) {
            throw new IllegalArgumentException("field '%s' is missing".formatted(field));
        }
        return value;
    }
}

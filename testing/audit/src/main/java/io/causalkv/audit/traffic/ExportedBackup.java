package io.causalkv.audit.traffic;

import io.causalkv.audit.history.Item;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The items in a file of {@code causalkv export}, which are those of a backup. */
final class ExportedBackup {
    private final Map<String, byte[]> valuesByKey = new HashMap<>();

    ExportedBackup(Path file) throws IOException {
        for (String line : Files.readAllLines(file)) {
            JsonNode item = JsonMapper.shared().readTree(line);
            valuesByKey.put(
                    item.required("key").asString(),
                    item.has("value")
                            ? item.required("value").asString().getBytes(StandardCharsets.UTF_8)
                            : Base64.getDecoder()
                                    .decode(item.required("value_base64").asString()));
        }
    }

    /** Returns the values as text, by key. */
    Map<String, String> decodeValues() {
        return valuesByKey.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> new String(entry.getValue(), StandardCharsets.UTF_8)));
    }

    /** Returns the result for every key of {@code dataset}, the absent ones too. */
    List<Item> listResults(Dataset dataset) {
        return IntStream.range(0, Dataset.KEY_COUNT)
                .mapToObj(key -> dataset.createResult(
                        key, valuesByKey.get(dataset.getKey(key).toString()), null))
                .toList();
    }
}

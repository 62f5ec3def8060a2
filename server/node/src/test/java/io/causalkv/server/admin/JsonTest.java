package io.causalkv.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.protocol.model.GapTable;
import io.causalkv.protocol.model.Watermarks;
import org.junit.jupiter.api.Test;

class JsonTest {
    @Test
    void keepsTheReleasedNamesOfDiagnostics() {
        assertThat(Json.toTree(new Watermarks(1, 9, 7)).get("complete").asLong())
                .isEqualTo(7);
        assertThat(Json.toTree(new GapTable.Range(0, 1, 2, 3, false, 4)).propertyNames())
                .contains("time_origin_micros", "max_limit");
    }
}

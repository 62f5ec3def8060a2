package io.causalkv.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class PrometheusWriterTest {
    @Test
    void convertsUnitsAndOrdersBuckets() {
        var writer = new PrometheusWriter();
        writer.addSample("get_micros_bucket{le=\"+Inf\"}", 30);
        writer.addSample("get_micros_bucket{le=\"1000000\"}", 20);
        writer.addSample("get_micros_bucket{le=\"250\"}", 10);
        writer.addSample("get_micros_count", 30);
        writer.addSample("get_micros_sum", 1_500_000);
        writer.addSample("gc_millis_total", 20);
        writer.addSample("refusals_total{cause=\"A\"}", 100);
        writer.addSample("refusals_total{cause=\"B\"}", 0);
        writer.addSample("row_count", 7);

        assertThat(writer.formatText(Map.of("refusals_total", "Refused requests")))
                .isEqualTo("""
                # TYPE causalkv_gc_seconds_total counter
                causalkv_gc_seconds_total 0.02
                # TYPE causalkv_get_seconds histogram
                causalkv_get_seconds_bucket{le="0.00025"} 10
                causalkv_get_seconds_bucket{le="1"} 20
                causalkv_get_seconds_bucket{le="+Inf"} 30
                causalkv_get_seconds_count 30
                causalkv_get_seconds_sum 1.5
                # HELP causalkv_refusals_total Refused requests
                # TYPE causalkv_refusals_total counter
                causalkv_refusals_total{cause="A"} 100
                causalkv_refusals_total{cause="B"} 0
                # TYPE causalkv_row_count gauge
                causalkv_row_count 7
                """);
    }
}

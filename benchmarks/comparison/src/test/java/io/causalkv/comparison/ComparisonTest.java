package io.causalkv.comparison;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComparisonTest {
    @Test
    void givesEachSiteTwoCpusThatClientDoesNotUse() {
        assertThat(CpuAssignment.divideCpus("0,2-5,8-11"))
                .isEqualTo(new CpuAssignment(List.of("0,2", "3,4", "5,8"), "9,10,11"));
        assertThatIllegalArgumentException().isThrownBy(() -> CpuAssignment.divideCpus("0-6"));
    }

    @Test
    void keepsTextLogsButNotSegments(@TempDir Path directory) throws IOException {
        Path node = Files.createDirectories(directory.resolve("data/node0"));
        Files.writeString(node.resolve("node.log"), "started\nstopped\n");
        Files.writeString(node.resolve("0000000000000001.log"), "segment");
        LogFiles.copyLogs(directory.resolve("data"), directory.resolve("logs"));
        assertThat(LogFiles.readTail(directory.resolve("logs/node0/node.log"))).isEqualTo("started\nstopped");
        assertThat(directory.resolve("logs/node0/0000000000000001.log")).doesNotExist();
    }

    @Test
    void warmsWhileThroughputGrows() {
        assertThat(WarmUp.isFlat(List.of(100.0, 100.0, 100.0, 100.0, 100.0))).isFalse();
        assertThat(WarmUp.isFlat(List.of(100.0, 102.0, 104.0, 106.0, 108.0, 110.0)))
                .isFalse();
        assertThat(WarmUp.isFlat(List.of(10.0, 100.0, 95.0, 105.0, 110.0, 90.0, 102.0)))
                .isTrue();
    }

    @Test
    void dividesFiguresOfSameRound() {
        var report = new ComparisonReport();
        for (double[] round : new double[][] {{100, 10}, {400, 20}, {150, 5}}) {
            report.addMeasurement("causalkv", new Measurement(0, round[0], 0, 0, 0, 0));
            report.addMeasurement("cassandra", new Measurement(0, round[1], 0, 0, 0, 0));
        }
        assertThat(report.createDocument().efficiencyRatios())
                .isEqualTo(Map.of("cassandra", new ComparisonReport.Range(20, 10, 30)));
    }
}

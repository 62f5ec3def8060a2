package io.causalkv.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DuplicateDetectorTest {
    @Test
    void reportsTwoAlternatingProcessesOnce() {
        assertThat(listReports(IntStream.range(0, 100).map(index -> 1 + index % 2)))
                .hasSize(1);
    }

    @Test
    void ignoresRestartsWithALateConnectionOfEachPreviousProcess() {
        assertThat(listReports(IntStream.range(2, 100).flatMap(start -> IntStream.of(start, start - 1, start, start))))
                .isEmpty();
    }

    private static List<SocketAddress> listReports(IntStream incarnations) {
        var detector = new DuplicateDetector();
        return incarnations
                .mapToObj(incarnation -> detector.recordConnection(
                        1, incarnation, InetSocketAddress.createUnresolved("host", incarnation), 0))
                .filter(Objects::nonNull)
                .toList();
    }
}

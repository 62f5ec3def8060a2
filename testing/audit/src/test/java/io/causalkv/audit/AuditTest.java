package io.causalkv.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.causalkv.audit.check.CausalChecker;
import io.causalkv.audit.check.Findings;
import io.causalkv.audit.check.Rule;
import io.causalkv.audit.fault.Scenario;
import io.causalkv.audit.history.HistoryFile;
import io.causalkv.audit.history.Item;
import io.causalkv.audit.history.Operation;
import io.causalkv.audit.traffic.ClusterAccess;
import io.causalkv.client.model.Address;
import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.topology.Topology;
import io.causalkv.topology.TopologyReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short audit of a small cluster. The rules with a time limit are left to {@code bin/audit}. */
@Tag("process")
class AuditTest {
    @Test
    void findsNoSafetyViolationUntilTheRecordIsCorrupted(@TempDir Path directory) throws Exception {
        Topology topology = TopologyReader.parseText("test", "sites: {a: {}, b: {}, c: {}, d: {}, e: {}}");

        Audit.Result result = new Audit(directory, 1, 8, 1)
                .auditLocalCluster(
                        new Audit.LocalSetup(topology, 1, 0, false),
                        List.of(Scenario.TWO_GROUPS_POWER_LOSS),
                        Duration.ZERO);

        assertNoSafetyViolation(result);
        List<Operation> history = HistoryFile.readRecords(HistoryFile.getCohortPath(directory, 0), Operation.class);
        Map<Integer, Item> firstResults = new HashMap<>();
        UnaryOperator<Item> freezeValue =
                item -> item.valueId() == Item.ABSENT ? item : firstResults.computeIfAbsent(item.key(), _ -> item);
        assertThat(checkCorrupted(history, Operation.Kind.READ, freezeValue)).contains(Rule.STALE_READ);
        assertThat(checkCorrupted(history, Operation.Kind.READ, item -> Item.createRequest(item.key(), Item.ABSENT)))
                .contains(Rule.FALSE_NOT_FOUND);
        assertThat(checkCorrupted(history, Operation.Kind.WRITE, item -> item.withOutcome(Item.Outcome.REJECTED, null)))
                .contains(Rule.REJECTED_WRITE_APPEARED);
    }

    /** The scheduled fault is never injected, and the first audit's keys make the cluster unfit for a second. */
    @Test
    void auditsARunningSecureClusterOnce(@TempDir Path directory) throws Exception {
        Topology topology = TopologyReader.parseText("test", "sites: {a: {}, b: {}, c: {}, d: {}}");
        try (var cluster =
                LocalCluster.start(directory.resolve("cluster"), new ClusterOptions(topology).setSecure(true))) {
            Address address = Address.parseText(cluster.getSeedAddresses().getFirst());
            ClusterAccess access =
                    ClusterAccess.readSecrets(cluster.getDirectory().resolve("security"));
            long faultSeconds = Instant.now().getEpochSecond() + 20;
            List<String> schedule = List.of(String.format(Locale.ROOT, "%d %<d %<d", faultSeconds));
            var audit = new Audit(directory, 1, 8, 1);

            assertNoSafetyViolation(audit.auditRunningCluster(address, access, schedule));
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> audit.auditRunningCluster(address, access, schedule))
                    .withMessageContaining("keys of an earlier audit");
        }
    }

    private static void assertNoSafetyViolation(Audit.Result result) {
        assertThat(result.abortReason()).isNull();
        assertThat(result.findings().findBrokenRules())
                .as("%s", result.findings().listExamples())
                .noneMatch(Rule::isSafety);
        assertThat(result.findings().getCounts())
                .containsKeys("READ JAVA OK", "READ REDIS OK", "WRITE JAVA OK", "WRITE REDIS OK")
                .containsKeys("READ REDIS_SITE OK", "WRITE REDIS_SITE OK")
                .containsKeys("transactions: APPEND OK", "transactions: INCREMENT OK");
    }

    private static Set<Rule> checkCorrupted(
            List<Operation> history, Operation.Kind kind, UnaryOperator<Item> corruption) {
        List<Operation> corrupted = history.stream()
                .map(operation -> operation.kind() != kind || operation.error() != null
                        ? operation
                        : new Operation(
                                operation.session(),
                                kind,
                                operation.protocol(),
                                operation.site(),
                                operation.startMicros(),
                                operation.endMicros(),
                                operation.items().stream().map(corruption).toList(),
                                0,
                                null))
                .toList();
        var findings = new Findings();
        CausalChecker.checkHistory(0, corrupted, List.of(), findings);
        return findings.findBrokenRules();
    }
}

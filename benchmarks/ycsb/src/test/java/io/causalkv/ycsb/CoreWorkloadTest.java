package io.causalkv.ycsb;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.cluster.ClusterOptions;
import io.causalkv.cluster.LocalCluster;
import io.causalkv.topology.TopologyReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import site.ycsb.ByteIterator;
import site.ycsb.DBException;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

@Tag("process")
class CoreWorkloadTest {
    private static final Path HOME = Path.of(System.getProperty("causalkv.home"));

    private static LocalCluster cluster;
    private static String seeds;

    @BeforeAll
    static void loadCluster() throws IOException, InterruptedException {
        cluster = LocalCluster.startTemporary(
                new ClusterOptions(TopologyReader.readFile(HOME.resolve("workloads/three-sites.yaml"))));
        seeds = String.join(",", cluster.getSeedAddresses());
        assertThat(runYcsb("-load", "a")).containsExactly("[INSERT], Return=OK, 200");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "b", "c", "d", "f"})
    void runsWorkloadWithVerifiedValues(String workload) throws IOException, InterruptedException {
        assertThat(runYcsb("-t", workload))
                .allMatch(line -> line.contains("Return=OK"))
                .anyMatch(line -> line.startsWith("[VERIFY]"));
    }

    @Test
    void updatesOneFieldAndDeletesRecord() throws DBException {
        CausalKvBinding binding = createBinding();
        try {
            binding.insert("users", "ana", StringByteIterator.getByteIteratorMap(Map.of("a", "1", "b", "2", "c", "3")));
            binding.update("users", "ana", StringByteIterator.getByteIteratorMap(Map.of("b", "4")));
            var result = new HashMap<String, ByteIterator>();
            assertThat(binding.read("users", "ana", Set.of("a", "b"), result)).isEqualTo(Status.OK);
            assertThat(StringByteIterator.getStringMap(result)).isEqualTo(Map.of("a", "1", "b", "4"));
            assertThat(binding.delete("users", "ana")).isEqualTo(Status.OK);
            assertThat(binding.read("users", "ana", null, new HashMap<>())).isEqualTo(Status.NOT_FOUND);
        } finally {
            binding.cleanup();
        }
    }

    @Test
    void readsARecordOfSeveralPagesFromOneSnapshot() throws DBException {
        CausalKvBinding writer = createBinding();
        CausalKvBinding reader = createBinding();
        String photo = "x".repeat(600_000);
        assertThat(writer.insert(
                        "users",
                        "bo",
                        StringByteIterator.getByteIteratorMap(
                                Map.of("a", "0", "b", photo, "c", photo, "d", photo, "e", photo, "z", "0"))))
                .isEqualTo(Status.OK);
        var stopped = new AtomicBoolean();
        CompletableFuture<Void> writes = CompletableFuture.runAsync(() -> {
            for (int number = 1; !stopped.get(); number++) {
                if (updateField(writer, "a", number).isOk()) {
                    updateField(writer, "z", number);
                }
            }
        });

        try {
            for (int index = 0; index < 50; index++) {
                var result = new HashMap<String, ByteIterator>();
                assertThat(reader.read("users", "bo", Set.of("a", "z"), result)).isEqualTo(Status.OK);
                Map<String, String> fields = StringByteIterator.getStringMap(result);
                assertThat(Integer.parseInt(fields.get("a"))).isGreaterThanOrEqualTo(Integer.parseInt(fields.get("z")));
            }
        } finally {
            stopped.set(true);
            writes.join();
            writer.cleanup();
            reader.cleanup();
        }
    }

    private static Status updateField(CausalKvBinding binding, String field, int number) {
        return binding.update(
                "users", "bo", StringByteIterator.getByteIteratorMap(Map.of(field, Integer.toString(number))));
    }

    private static CausalKvBinding createBinding() throws DBException {
        var properties = new Properties();
        properties.setProperty("causalkv.seeds", seeds);
        var binding = new CausalKvBinding();
        binding.setProperties(properties);
        binding.init();
        return binding;
    }

    /** Runs YCSB's own client, and returns its counts of each return status. */
    private static List<String> runYcsb(String phase, String workload) throws IOException, InterruptedException {
        var command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + HOME.resolve("bin/jvm.options"),
                "-cp",
                System.getProperty("java.class.path"),
                "site.ycsb.Client",
                phase,
                "-db",
                CausalKvBinding.class.getName(),
                "-P",
                HOME.resolve("ycsb/workloads/" + workload + ".properties").toString()));
        for (String property : List.of(
                "causalkv.seeds=" + seeds,
                "recordcount=200",
                "operationcount=600",
                "threadcount=4",
                "dataintegrity=true")) {
            command.addAll(List.of("-p", property));
        }
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output.lines().filter(line -> line.contains("Return=")).toList();
    }
}

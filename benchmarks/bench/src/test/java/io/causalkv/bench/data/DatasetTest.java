package io.causalkv.bench.data;

import static io.causalkv.bench.TestPlans.createPlan;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.causalkv.bench.plan.RunPlan;
import io.causalkv.core.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.commons.rng.core.source64.SplitMix64;
import org.junit.jupiter.api.Test;

final class DatasetTest {
    private static final String SCANNED_KEYSPACE = """
              - {name: carts, keys: 101, read_fraction: 1, value_bytes: {median: 9}, scan_limit: 3, locality: 1}
            """;
    private static final int DRAW_COUNT = 100_000;

    @Test
    void mapsKeysBackToTheirIds() {
        Dataset dataset = createPlan(SCANNED_KEYSPACE).dataset();

        assertThat(dataset.getKeyCount()).isEqualTo(1200 + 102);
        for (int keyId = 0; keyId < dataset.getKeyCount(); keyId++) {
            assertThat(dataset.findKeyId(dataset.createKey(keyId))).isEqualTo(keyId);
        }
        assertThat(dataset.findKeyId(Key.of("listings", "twelve bytes"))).isEqualTo(Dataset.NO_KEY);
        assertThat(dataset.findKeyId(createPlan("seed: 5").dataset().createKey(0)))
                .isEqualTo(Dataset.NO_KEY);
    }

    @Test
    void listsEveryKeyOnceOverAllHomesAndStripes() {
        RunPlan plan = createPlan(SCANNED_KEYSPACE);
        List<Integer> keyIds = new ArrayList<>();
        for (int home = 0; home < plan.homes().size(); home++) {
            for (int stripe = 0; stripe < 7; stripe++) {
                plan.dataset().iterateKeyIds(home, stripe, stripe + 1, 7).forEachRemaining((IntConsumer) keyIds::add);
            }
        }

        assertThat(keyIds.stream().sorted().toList())
                .isEqualTo(
                        IntStream.range(0, plan.dataset().getKeyCount()).boxed().toList());
    }

    @Test
    void writesEachNewKeyOnceFromSeveralGeneratorsAndPreloadsNone() {
        Dataset dataset = createPlan("    distribution: {type: latest, theta: 0.9, new_keys: 2400}")
                .dataset();
        KeyspaceData data = dataset.getKeyspaces().getFirst();
        List<Integer> keyIds = new ArrayList<>();
        for (int generatorIndex = 0; generatorIndex < 2; generatorIndex++) {
            var chooser = new KeyChooser(data, new WriteCursors(data, generatorIndex, 2), new SplitMix64(1L));
            assertThat(chooser.chooseKey(3, false)).isLessThan(1200);
            IntStream.range(0, 500).forEach(_ -> keyIds.add(chooser.chooseKey(3, true)));
        }

        assertThat(dataset.getPreloadedKeyCount()).isEqualTo(1200);
        assertThat(keyIds).doesNotHaveDuplicates().allMatch(keyId -> keyId >= 1200 && keyId < 3600);
        dataset.iterateKeyIds(3, 0, 1, 1)
                .forEachRemaining((IntConsumer) keyId -> assertThat(keyId).isLessThan(1200));
    }

    @Test
    void choosesTheSessionsHomeInProportionToLocality() {
        KeyChooser chooser = createChooser("    locality: 0.7");
        String home = createPlan("").homes().get(3).name();

        assertThat(measureShare(
                        chooser,
                        keyId -> home.equals(chooser.getData().createKey(keyId).getHome())))
                .isCloseTo(0.7 + 0.3 / 12, within(0.01));
    }

    @Test
    void followsZipfWithThetaAboveOne() {
        double normalizer = IntStream.rangeClosed(1, 1200)
                .mapToDouble(rank -> Math.pow(rank, -1.2))
                .sum();

        assertThat(measureShare(createChooser("    distribution: {type: zipf, theta: 1.2}"), keyId -> keyId == 0))
                .isCloseTo(1 / normalizer, within(0.01));
    }

    @Test
    void sendsTheHotFractionToTheHotKeys() {
        KeyChooser chooser = createChooser("    distribution: {type: hotspot, hot_keys: 2, hot_fraction: 0.4}");

        assertThat(measureShare(chooser, keyId -> keyId < 2)).isCloseTo(0.4, within(0.01));
    }

    @Test
    void readsTheLatestWriteMostOften() {
        KeyChooser chooser = createChooser("    locality: 1\n    distribution: {type: latest, theta: 3}");
        for (int writeCount = 0; writeCount < 3; writeCount++) {
            int writtenKeyId = chooser.chooseKey(3, true);
            assertThat(measureShare(chooser, keyId -> keyId == writtenKeyId)).isGreaterThan(0.8);
        }
    }

    @Test
    void choosesDistinctKeysUnderExtremeSkew() {
        assertThat(createChooser("    distribution: {type: zipf, theta: 20}").chooseDistinctKeys(0, 200))
                .hasSize(200)
                .doesNotHaveDuplicates();
    }

    private static KeyChooser createChooser(String keyspaceFields) {
        KeyspaceData data = createPlan(keyspaceFields).dataset().getKeyspaces().getFirst();
        return new KeyChooser(data, new WriteCursors(data, 0, 1), new SplitMix64(1L));
    }

    private static double measureShare(KeyChooser chooser, IntPredicate keyFilter) {
        return (double) IntStream.generate(() -> chooser.chooseKey(3, false))
                        .limit(DRAW_COUNT)
                        .filter(keyFilter)
                        .count()
                / DRAW_COUNT;
    }
}

package io.causalkv.core.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TransactionEvaluatorTest {
    private static final Key KEY = Key.of("k", "hash");
    private static final long NOW_MICROS = 1_000_000;
    private static final byte[] VALUE = {1};

    private long comparisonCount;
    private final TreeMap<Key, WriteItem> rows = new TreeMap<>((first, second) -> {
        comparisonCount++;
        return first.compareTo(second);
    });

    @Test
    void readsEachRowOnlyAFewTimesForAllSteps() {
        addFields(2000, Versioned.NO_EXPIRY);
        var steps = new ArrayList<Step>();
        for (int index = 0; index < 200; index++) {
            steps.add(new Step.Put(createFieldKey(index), VALUE));
            steps.add(new Step.ExpirePartition(KEY, new Expiration(NOW_MICROS, true), true));
            steps.add(new Step.DescribePartition(KEY));
            steps.add(new Step.DigestPartition(KEY));
        }
        List<Condition> conditions = Collections.nCopies(200, new Condition.NotWrittenAfter(KEY, NOW_MICROS, 0));
        comparisonCount = 0;

        assertThat(evaluateTransaction(new Transaction(conditions, steps))
                        .outcome()
                        .isApplied())
                .isTrue();

        // A lookup takes about 11 comparisons.
        assertThat(comparisonCount).isLessThan(100L * rows.size());
    }

    @Test
    void computesTheDigestOfTheRowsThatItsWritesLeave() {
        addFields(10, Versioned.NO_EXPIRY);
        TransactionEvaluator.Evaluation evaluation = evaluateTransaction(Transaction.of(
                new Step.DigestPartition(KEY),
                new Step.Put(createFieldKey(0), VALUE),
                new Step.Delete(createFieldKey(1)),
                new Step.ExpirePartition(createFieldKey(2), new Expiration(1, false), false),
                new Step.Put(createFieldKey(20), VALUE),
                new Step.DigestPartition(KEY)));
        evaluation.writes().forEach(item -> rows.put(item.key(), item));

        List<StepResult> results = evaluateTransaction(
                        Transaction.of(new Step.DigestPartition(KEY), new Step.ReadPartition(KEY, false)))
                .outcome()
                .results();

        assertThat(results.get(0).number())
                .isEqualTo(evaluation.outcome().getLastResult().number())
                .isNotEqualTo(evaluation.outcome().results().get(0).number());
        assertThat(results.get(1).items()).extracting(WriteItem::key).containsExactly(createFieldKey(20));
    }

    @Test
    void readsMoreExpiredItemsThanABatchHolds() {
        addFields(3000, NOW_MICROS);

        TransactionEvaluator.Evaluation evaluation =
                evaluateTransaction(Transaction.of(new Step.ReadPartition(KEY, true)));

        assertThat(evaluation.outcome().getLastResult().items()).isEmpty();
        assertThat(evaluation.writes()).isEmpty();
    }

    private TransactionEvaluator.Evaluation evaluateTransaction(Transaction transaction) {
        return TransactionEvaluator.evaluateTransaction(
                transaction, rows, NOW_MICROS, base -> new Version(NOW_MICROS, 0));
    }

    private void addFields(int fieldCount, long expiry) {
        IntStream.range(0, fieldCount)
                .mapToObj(TransactionEvaluatorTest::createFieldKey)
                .forEach(key -> rows.put(key, new WriteItem(key, new Version(1, 0), VALUE, expiry)));
    }

    private static Key createFieldKey(int index) {
        return KEY.withSortKey(("field" + index).getBytes(UTF_8));
    }
}

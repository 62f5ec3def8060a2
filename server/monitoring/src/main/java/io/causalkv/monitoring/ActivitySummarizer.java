package io.causalkv.monitoring;

import io.causalkv.core.Key;
import io.causalkv.monitoring.NodeActivity.Rate;
import io.causalkv.monitoring.NodeActivity.SlowRequest;
import io.causalkv.server.metrics.RecentSamples;
import io.causalkv.server.metrics.RecentSamples.Sample;
import io.causalkv.server.metrics.RequestKind;
import io.causalkv.server.metrics.RequestRecorder;
import io.causalkv.server.metrics.RequestRecorder.FinishedRequest;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reduces a node's samples of requests to the figures of its {@link NodeActivity}. */
record ActivitySummarizer(RequestRecorder.Snapshot snapshot) {
    static final int MAX_RATE_COUNT = 10;
    private static final int MAX_KEY_LENGTH = 200;

    /** Sums the rates of each name, and returns the highest first. */
    static Stream<Rate> sumRates(Stream<Rate> rates) {
        return rates
                .collect(Collectors.toMap(
                        Rate::name,
                        rate -> rate,
                        (first, second) -> new Rate(
                                first.name(),
                                first.keyspace(),
                                first.requestsPerSecond() + second.requestsPerSecond())))
                .values()
                .stream()
                .sorted(Comparator.comparingDouble(Rate::requestsPerSecond)
                        .reversed()
                        .thenComparing(Rate::name));
    }

    @Nullable
    Double computeP99Millis(Set<RequestKind> kinds) {
        List<Sample<FinishedRequest>> samples = snapshot.requests().stream()
                .filter(sample -> kinds.contains(sample.value().kind()))
                .sorted(Comparator.comparingLong(sample -> -sample.value().durationNanos()))
                .toList();
        double remainingCount = samples.stream().mapToLong(Sample::eventCount).sum() / 100.0;
        for (Sample<FinishedRequest> sample : samples) {
            remainingCount -= sample.eventCount();
            if (remainingCount < 0) {
                return TimeUnit.NANOSECONDS.toMicros(sample.value().durationNanos()) / 1000.0;
            }
        }
        return null;
    }

    /** Counts the items of a partition together. Omits a key that has a single sample, which says nothing about its rate. */
    List<Rate> listKeyRates() {
        Stream<Sample<FinishedRequest>> samples = snapshot.requests().stream()
                .collect(Collectors.groupingBy(sample -> getPartition(sample.value())))
                .values()
                .stream()
                .filter(ofKey -> ofKey.size() > 1)
                .flatMap(List::stream);
        return listRates(
                samples,
                request -> formatKey(getPartition(request)),
                request -> request.key().getKeyspace());
    }

    List<Rate> listKeyspaceRates() {
        return listRates(
                snapshot.requests().stream(),
                request -> request.key().getKeyspace(),
                request -> request.key().getKeyspace());
    }

    List<Rate> listUserRates() {
        return listRates(snapshot.userNames().stream(), name -> name, _ -> null);
    }

    List<SlowRequest> listSlowRequests() {
        return snapshot.slowRequests().stream()
                .map(request -> new SlowRequest(
                        request.kind(),
                        request.key().getKeyspace(),
                        formatKey(request.key()),
                        TimeUnit.NANOSECONDS.toMillis(request.durationNanos()),
                        TimeUnit.NANOSECONDS.toSeconds(snapshot.nowNanos() - request.endNanos())))
                .toList();
    }

    private static <T> List<Rate> listRates(
            Stream<Sample<T>> samples, Function<T, String> toName, Function<T, @Nullable String> toKeyspace) {
        return sumRates(samples.map(sample -> new Rate(
                        toName.apply(sample.value()),
                        toKeyspace.apply(sample.value()),
                        sample.eventCount() / (double) RecentSamples.WINDOW_SECONDS)))
                .limit(MAX_RATE_COUNT)
                .toList();
    }

    private static Key getPartition(FinishedRequest request) {
        return request.key().withSortKey(new byte[0]);
    }

    private static String formatKey(Key key) {
        String text = key.toString();
        return text.length() <= MAX_KEY_LENGTH ? text : text.substring(0, MAX_KEY_LENGTH) + "...";
    }
}

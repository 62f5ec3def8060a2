package io.causalkv.cli;

import io.causalkv.monitoring.ClusterActivity;
import io.causalkv.monitoring.ClusterActivity.FrontierWait;
import io.causalkv.monitoring.ClusterActivity.NodeRow;
import io.causalkv.monitoring.ClusterActivity.SlowRequestRow;
import io.causalkv.monitoring.NodeActivity.Rate;
import io.causalkv.monitoring.NodeActivity.SlowRequest;
import io.causalkv.monitoring.NodeActivity.Speed;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The part of {@code status} that shows the speed of nodes and the busiest keys. */
final class ActivityTables {
    private ActivityTables() {}

    static String formatActivity(ClusterActivity activity) {
        return formatNodes(activity)
                + formatFrontierWait(activity.frontierWait())
                + formatRates("BUSIEST KEY", activity.keys())
                + formatRates("BUSIEST KEYSPACE", activity.keyspaces())
                + formatRates("BUSIEST USER", activity.users())
                + formatSlowRequests(activity.slowRequests());
    }

    private static String formatNodes(ClusterActivity activity) {
        var table = new TextTable(
                "NODE", "STATE", "REQUESTS/S", "READ P99", "WRITE P99", "LOG WRITE", "STALLED", "LAG", "STORE", "FREE");
        for (NodeRow node : activity.nodes()) {
            Speed speed = node.speed();
            table.addRow(
                    node.name(),
                    node.state() + (node.slow() ? ", slow" : ""),
                    node.requestsPerSecond(),
                    formatMillis(speed.readP99Millis()),
                    formatMillis(speed.writeP99Millis()),
                    formatMillis(speed.logWriteMillis()),
                    Math.round(100 * speed.stalledShare()) + "%",
                    speed.replicationLagMillis() + " ms",
                    formatGigabytes(speed.storeBytes()),
                    formatGigabytes(speed.freeBytes()));
        }
        int omittedCount = activity.nodeCount() - activity.nodes().size();
        return table + (omittedCount > 0 ? "and " + omittedCount + " more with less lag; see --all-nodes\n" : "");
    }

    private static String formatFrontierWait(@Nullable FrontierWait wait) {
        return wait == null
                ? ""
                : String.format(
                        Locale.ROOT,
                        "\nThe frontier waits longest for the writes of %s at %s: %d ms.\n",
                        wait.origin(),
                        wait.receiver(),
                        wait.lagMillis());
    }

    private static String formatRates(String heading, List<Rate> rates) {
        var table = new TextTable(heading, "REQUESTS/S");
        rates.forEach(rate -> table.addRow(rate.name(), String.format(Locale.ROOT, "%.1f", rate.requestsPerSecond())));
        return rates.isEmpty() ? "" : "\n" + table;
    }

    private static String formatSlowRequests(List<SlowRequestRow> rows) {
        var table = new TextTable("SLOW REQUEST", "KEY", "NODE", "DURATION", "AGE");
        for (SlowRequestRow row : rows) {
            SlowRequest request = row.request();
            table.addRow(
                    request.kind(),
                    Objects.requireNonNullElse(request.key(), "(in " + request.keyspace() + ")"),
                    row.node(),
                    request.durationMillis() + " ms",
                    request.ageSeconds() + " s");
        }
        return rows.isEmpty() ? "" : "\n" + table;
    }

    private static String formatMillis(@Nullable Double millis) {
        return millis == null ? "-" : String.format(Locale.ROOT, "%.1f ms", millis);
    }

    private static String formatGigabytes(long byteCount) {
        return String.format(Locale.ROOT, "%.2f GB", byteCount / 1e9);
    }
}

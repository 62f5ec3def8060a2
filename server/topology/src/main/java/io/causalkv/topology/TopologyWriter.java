package io.causalkv.topology;

import io.causalkv.core.map.FeedRetention;
import io.causalkv.core.map.HomePolicy;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Site;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes the topology files that {@link TopologyReader} reads. */
public final class TopologyWriter {
    /** The names that no YAML parser takes for a number, a boolean or null. */
    private static final Pattern PLAIN_NAME = Pattern.compile("(?i)(?!(null|true|false|yes|no|on|off|y|n)$)[a-z].*");

    private TopologyWriter() {}

    public static String formatTopology(Topology topology) {
        List<Site> sites = topology.sites();
        return formatSection("sites", sites.stream().map(site -> formatEntry(site.name(), formatSite(site))))
                + formatSection(
                        "failure_groups",
                        topology.getNamedGroups().entrySet().stream()
                                .map(group -> formatEntry(group.getKey(), formatNames(group.getValue()))))
                + formatSection(
                        "keyspaces",
                        topology.keyspaces().stream()
                                .filter(keyspace -> !keyspace.name().isEmpty())
                                .map(keyspace -> formatEntry(keyspace.name(), formatPolicy(keyspace))))
                + "default_keyspace: " + formatPolicy(topology.getKeyspace("")) + "\n"
                + formatSection(
                        "round_trip_ms",
                        sites.stream()
                                .limit(sites.size() - 1L)
                                .map(site -> formatEntry(site.name(), formatRoundTrips(site, sites))));
    }

    /** Returns the empty string if there is no entry. */
    private static String formatSection(String key, Stream<String> entries) {
        String body = entries.map(entry -> "  " + entry + "\n").collect(Collectors.joining());
        return body.isEmpty() ? "" : key + ":\n" + body;
    }

    private static String formatSite(Site site) {
        HomePolicy policy = site.homePolicy();
        return "{region: " + formatName(site.region())
                + (policy.weight() == HomePolicy.DEFAULT.weight() ? "" : ", weight: " + policy.weight())
                + (policy.allowedWriteMicros() == 0
                        ? "}"
                        : ", allowed_write_round_trip_ms: " + formatMillis(policy.allowedWriteMicros()) + "}");
    }

    private static String formatMillis(int micros) {
        return BigDecimal.valueOf(micros, 3).stripTrailingZeros().toPlainString();
    }

    private static String formatPolicy(Keyspace keyspace) {
        FeedRetention retention = FeedRetention.fromSettings(keyspace.settings());
        return "{replicas: " + keyspace.replicaCount()
                + (retention.isEnabled() ? ", " + TopologyReader.FEED_HOURS_KEY + ": " + retention.getHours() : "")
                + (keyspace.regions().isEmpty() ? "" : ", regions: " + formatNames(keyspace.regions()))
                + (keyspace.allowsUnlisted() ? ", allow_unlisted: true}" : "}");
    }

    /** Lists the sites with higher ids than {@code source}, so that each pair appears once. */
    private static String formatRoundTrips(Site source, List<Site> sites) {
        return sites.stream()
                .skip(source.id() + 1L)
                .map(target -> formatEntry(
                        target.name(), formatMillis(source.roundTripMicros().get(target.id()))))
                .collect(Collectors.joining(", ", "{", "}"));
    }

    private static String formatEntry(String name, String value) {
        return formatName(name) + ": " + value;
    }

    private static String formatNames(List<String> names) {
        return names.stream().map(TopologyWriter::formatName).collect(Collectors.joining(", ", "[", "]"));
    }

    private static String formatName(String name) {
        return PLAIN_NAME.matcher(name).matches() ? name : "'" + name + "'";
    }
}

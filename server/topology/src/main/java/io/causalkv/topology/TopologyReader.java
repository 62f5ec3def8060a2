package io.causalkv.topology;

import io.causalkv.core.TaggedFields;
import io.causalkv.core.map.FeedRetention;
import io.causalkv.core.map.HomePolicy;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.Site;
import io.causalkv.topology.yaml.YamlException;
import io.causalkv.topology.yaml.YamlMapping;
import io.causalkv.topology.yaml.YamlParser;
import io.causalkv.topology.yaml.YamlValue;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads topology files. Every method throws {@link YamlException} for an invalid or impossible topology. */
public final class TopologyReader {
    static final String FEED_HOURS_KEY = "change_feed_hours";
    private static final String DEFAULT_RESOURCE = "topology.yaml";
    private static final String DEFAULT_REGION = "default";
    private static final double MAX_ROUND_TRIP_MILLIS = 2000;
    private static final String ALLOWED_WRITE_KEY = "allowed_write_round_trip_ms";
    private static final int UNSET = -1;

    private TopologyReader() {}

    /** Reads {@code file}, or the default topology if it is null. */
    public static Topology readFile(@Nullable Path file) {
        return file == null ? readDefault() : readTopology(YamlParser.readFile(file));
    }

    /** Returns the reference deployment, workloads/topology.yaml. */
    public static Topology readDefault() {
        try (InputStream input = Objects.requireNonNull(TopologyReader.class.getResourceAsStream(DEFAULT_RESOURCE))) {
            return parseText(DEFAULT_RESOURCE, new String(input.readAllBytes(), StandardCharsets.UTF_8));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public static Topology parseText(String sourceName, String text) {
        return readTopology(YamlParser.parseText(sourceName, text));
    }

    private static Topology readTopology(YamlValue document) {
        YamlMapping root = document.asMapping(
                "name", "sites", "failure_groups", "keyspaces", "default_keyspace", "round_trip_ms", ALLOWED_WRITE_KEY);
        List<Site> sites = readSites(root);
        List<Keyspace> keyspaces = new ArrayList<>();
        keyspaces.add(root.findValue("default_keyspace")
                .map(value -> readKeyspace("", value, sites))
                .orElseGet(() -> {
                    var keyspace = new Keyspace("", TopologyRules.MIN_REPLICA_COUNT, List.of());
                    checkAt(root.getValue("sites"), () -> TopologyRules.checkPlaceable(keyspace, sites));
                    return keyspace;
                }));
        SortedMap<String, YamlValue> entries = readEntries(root, "keyspaces");
        entries.forEach((name, value) -> {
            checkAt(value, () -> TopologyRules.checkName("keyspace", name));
            checkAt(value, () -> TopologyRules.checkTagIsUnique("keyspace", name, entries.keySet()));
            keyspaces.add(readKeyspace(name, value, sites));
        });
        return new Topology(root.getString("name", "cluster"), sites, keyspaces);
    }

    private static List<Site> readSites(YamlMapping root) {
        SortedMap<String, YamlValue> entries = root.getValue("sites").asEntries();
        if (entries.size() > TopologyRules.MAX_SITE_COUNT) {
            throw root.getValue("sites")
                    .createError(String.format(
                            Locale.ROOT,
                            "found %d sites; the limit is %d",
                            entries.size(),
                            TopologyRules.MAX_SITE_COUNT));
        }
        List<String> names = List.copyOf(entries.keySet());
        entries.forEach((name, value) -> {
            checkAt(value, () -> TopologyRules.checkName("site", name));
            checkAt(value, () -> TopologyRules.checkTagIsUnique("site", name, names));
        });
        Map<String, List<String>> groupsBySite = readFailureGroups(root, names);
        int[][] roundTripMicros = root.findValue("round_trip_ms")
                .map(value -> readRoundTrips(value, names))
                .orElseGet(() -> new int[names.size()][names.size()]);
        List<Site> sites = new ArrayList<>();
        entries.forEach((name, value) -> {
            YamlMapping fields = value.asMapping("region", "weight", ALLOWED_WRITE_KEY);
            String region = fields.getString("region", DEFAULT_REGION);
            checkAt(value, () -> TopologyRules.checkName("region", region));
            int siteId = sites.size();
            sites.add(new Site(
                    siteId,
                    name,
                    region,
                    groupsBySite.getOrDefault(name, List.of()),
                    Arrays.stream(roundTripMicros[siteId]).boxed().toList(),
                    readHomePolicy(root, fields)));
        });
        return sites;
    }

    private static HomePolicy readHomePolicy(YamlMapping root, YamlMapping site) {
        double defaultMillis = root.getDouble(ALLOWED_WRITE_KEY, 0, MAX_ROUND_TRIP_MILLIS, 0);
        double allowedMillis = site.getDouble(ALLOWED_WRITE_KEY, 0, MAX_ROUND_TRIP_MILLIS, defaultMillis);
        return new HomePolicy(site.getInt("weight", 1, HomePolicy.MAX_WEIGHT, HomePolicy.DEFAULT.weight()), (int)
                Math.round(allowedMillis * 1000));
    }

    private static Map<String, List<String>> readFailureGroups(YamlMapping root, List<String> siteNames) {
        Map<String, List<String>> groupsBySite = new TreeMap<>();
        readEntries(root, "failure_groups").forEach((group, value) -> {
            checkAt(value, () -> TopologyRules.checkGroupName(group, siteNames));
            for (String site : readNames(value, "site", siteNames)) {
                groupsBySite.computeIfAbsent(site, _ -> new ArrayList<>()).add(group);
            }
        });
        return groupsBySite;
    }

    private static int[][] readRoundTrips(YamlValue table, List<String> siteNames) {
        int[][] micros = new int[siteNames.size()][siteNames.size()];
        for (int siteId = 0; siteId < micros.length; siteId++) {
            Arrays.fill(micros[siteId], UNSET);
            micros[siteId][siteId] = 0;
        }
        table.asEntries("site", siteNames)
                .forEach((source, row) -> row.asEntries("site", siteNames).forEach((target, value) -> {
                    int sourceId = siteNames.indexOf(source);
                    int targetId = siteNames.indexOf(target);
                    int roundTrip = (int) Math.round(value.asDouble(0, MAX_ROUND_TRIP_MILLIS) * 1000);
                    if (micros[sourceId][targetId] != UNSET && micros[sourceId][targetId] != roundTrip) {
                        throw value.createError(
                                sourceId == targetId
                                        ? "the round trip within a site must be 0"
                                        : "differs from %s.%s; round trips are symmetric".formatted(target, source));
                    }
                    micros[sourceId][targetId] = roundTrip;
                    micros[targetId][sourceId] = roundTrip;
                }));
        for (int sourceId = 0; sourceId < micros.length; sourceId++) {
            for (int targetId = 0; targetId < sourceId; targetId++) {
                if (micros[sourceId][targetId] == UNSET) {
                    throw table.createError("missing the round trip between %s and %s"
                            .formatted(siteNames.get(targetId), siteNames.get(sourceId)));
                }
            }
        }
        return micros;
    }

    private static Keyspace readKeyspace(String name, YamlValue value, List<Site> sites) {
        YamlMapping policy = name.isEmpty()
                ? value.asMapping("replicas", "regions", FEED_HOURS_KEY, "allow_unlisted")
                : value.asMapping("replicas", "regions", FEED_HOURS_KEY);
        int replicaCount = policy.getInt(
                "replicas",
                TopologyRules.MIN_REPLICA_COUNT,
                TopologyRules.MAX_REPLICA_COUNT,
                TopologyRules.MIN_REPLICA_COUNT);
        List<String> knownRegions = sites.stream().map(Site::region).distinct().toList();
        List<String> regions = policy.findValue("regions")
                .map(list -> readNames(list, "region", knownRegions))
                .orElse(List.of());
        TaggedFields settings = policy.findValue(FEED_HOURS_KEY)
                .map(hours -> FeedRetention.createSettings(
                        (long) hours.asInt(0, FeedRetention.MAX_HOURS) * FeedRetention.SECONDS_PER_HOUR))
                .orElse(TaggedFields.EMPTY);
        var keyspace = new Keyspace(
                name, replicaCount, regions, name.isEmpty() && policy.getBoolean("allow_unlisted", false), settings);
        checkAt(value, () -> TopologyRules.checkPlaceable(keyspace, sites));
        return keyspace;
    }

    /** Reads a nonempty list of distinct elements of {@code choices}, and sorts it. */
    private static List<String> readNames(YamlValue list, String noun, List<String> choices) {
        SortedSet<String> names = new TreeSet<>();
        for (YamlValue element : list.asList()) {
            if (!names.add(element.asChoice(noun, choices))) {
                throw element.createError("duplicate %s '%s'".formatted(noun, element.asString()));
            }
        }
        if (names.isEmpty()) {
            throw list.createError("expected at least one " + noun);
        }
        return List.copyOf(names);
    }

    private static SortedMap<String, YamlValue> readEntries(YamlMapping parent, String key) {
        return parent.findValue(key).map(YamlValue::asEntries).orElse(Collections.emptySortedMap());
    }

    /** Runs one of the {@link TopologyRules} and reports its failure at the line of {@code value}. */
    private static void checkAt(YamlValue value, Runnable check) {
        try {
            check.run();
        } catch (TopologyException exception) {
            throw value.createError(String.valueOf(exception.getMessage()));
        }
    }
}

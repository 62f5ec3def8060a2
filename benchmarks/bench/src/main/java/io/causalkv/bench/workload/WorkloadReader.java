package io.causalkv.bench.workload;

import static java.util.Objects.requireNonNullElse;

import io.causalkv.cluster.Fault;
import io.causalkv.cluster.FaultAction;
import io.causalkv.cluster.FaultTarget;
import io.causalkv.core.Key;
import io.causalkv.core.Limits;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Site;
import io.causalkv.topology.yaml.YamlMapping;
import io.causalkv.topology.yaml.YamlValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a workload and checks it against a cluster. An invalid value is reported with its file and line. */
public final class WorkloadReader {
    private static final double MAX_WEIGHT = 1e9;
    private static final double MAX_THETA = 100;
    private static final int MAX_MULTI_GET_KEYS = 256;
    private static final long MAX_SKEW_MILLIS = 100L * 365 * 86_400_000;

    private final ClusterMap map;
    private final WorkloadOverrides overrides;

    public WorkloadReader(ClusterMap map, WorkloadOverrides overrides) {
        this.map = map;
        this.overrides = overrides;
    }

    public Workload readWorkload(YamlValue document) {
        YamlMapping root = document.asMapping(
                "name",
                "seed",
                "duration_s",
                "users",
                "rate_ops_s",
                "site_weights",
                "roaming_fraction",
                "displaced_sessions",
                "keyspaces",
                "chains",
                "phases",
                "faults",
                "checkout");
        int durationSeconds = requireNonNullElse(
                overrides.durationSeconds(), root.getValue("duration_s").asInt(1, Workload.MAX_DURATION_SECONDS));
        double rate =
                requireNonNullElse(overrides.rate(), root.getValue("rate_ops_s").asDouble(0, Workload.MAX_RATE));
        List<KeyspaceLoad> keyspaces = readKeyspaces(root.getValue("keyspaces"));
        return new Workload(
                root.getString("name", "workload"),
                requireNonNullElse(overrides.seed(), root.getLong("seed", Long.MIN_VALUE, Long.MAX_VALUE, 0)),
                durationSeconds,
                requireNonNullElse(overrides.userCount(), root.getValue("users").asInt(1, Workload.MAX_USERS)),
                rate,
                root.findValue("site_weights").map(this::readSiteWeights).orElseGet(TreeMap::new),
                root.getDouble("roaming_fraction", 0, 1, 0),
                root.getInt("displaced_sessions", 0, Workload.MAX_KEYS, 0),
                keyspaces,
                readChains(root.getList("chains"), keyspaces),
                readPhases(root.getList("phases"), durationSeconds, rate),
                root.getList("faults").stream()
                        .map(value -> readFault(value, durationSeconds))
                        .toList(),
                root.findValue("checkout").map(this::readCheckout).orElse(null));
    }

    private Checkout readCheckout(YamlValue value) {
        YamlMapping fields = value.asMapping("home", "listings", "stock", "buyers", "rate_ops_s");
        return new Checkout(
                fields.getValue("home").asChoice("site", listSiteNames()),
                fields.getInt("listings", 1, Checkout.MAX_LISTINGS, 1),
                fields.getValue("stock").asInt(0, Workload.MAX_KEYS),
                fields.getValue("buyers").asInt(1, Checkout.MAX_BUYERS),
                fields.getValue("rate_ops_s").asDouble(1, Workload.MAX_RATE));
    }

    private List<String> listSiteNames() {
        return map.getNodes().stream()
                .map(node -> map.getSiteOf(node.id()))
                .map(Site::name)
                .distinct()
                .toList();
    }

    private SortedMap<String, Double> readSiteWeights(YamlValue value) {
        var weights = new TreeMap<String, Double>();
        value.asEntries("site", listSiteNames())
                .forEach((site, weight) -> weights.put(site, weight.asDouble(0, MAX_WEIGHT)));
        if (weights.values().stream().noneMatch(weight -> weight > 0)) {
            throw value.createError("no site has a positive weight");
        }
        return weights;
    }

    private List<KeyspaceLoad> readKeyspaces(YamlValue list) {
        List<KeyspaceLoad> keyspaces = new ArrayList<>();
        for (YamlValue value : list.asList()) {
            KeyspaceLoad keyspace = readKeyspace(value);
            if (keyspaces.stream().anyMatch(other -> other.name().equals(keyspace.name()))) {
                throw value.createError("keyspace '%s' is listed twice".formatted(keyspace.name()));
            }
            keyspaces.add(keyspace);
        }
        if (keyspaces.stream().noneMatch(keyspace -> keyspace.weight() > 0)) {
            throw list.createError("no keyspace has a positive weight");
        }
        long keyCount = keyspaces.stream()
                .mapToLong(load -> (long) load.keyCount()
                        + (load.distribution() instanceof Distribution.Latest latest ? latest.newKeyCount() : 0))
                .sum();
        if (keyCount > Workload.MAX_KEYS) {
            throw list.createError(String.format(
                    Locale.ROOT, "there are %d keys in all; the maximum is %d", keyCount, Workload.MAX_KEYS));
        }
        return keyspaces;
    }

    private KeyspaceLoad readKeyspace(YamlValue value) {
        YamlMapping fields = value.asMapping(
                "name",
                "keys",
                "weight",
                "read_fraction",
                "delete_fraction",
                "value_bytes",
                "distribution",
                "locality",
                "multi_get",
                "scan_limit");
        YamlValue name = fields.getValue("name");
        String keyspaceName = name.asString();
        locateErrors(name, () -> Key.of(keyspaceName, ""));
        int listedKeyCount = fields.getValue("keys").asInt(1, Workload.MAX_KEYS);
        int multiGetKeyCount = fields.getInt("multi_get", 1, Math.min(listedKeyCount, MAX_MULTI_GET_KEYS), 0);
        int scanLimit = fields.getInt("scan_limit", 1, Limits.MAX_SCAN_ITEMS, 0);
        if (multiGetKeyCount > 0 && scanLimit > 0) {
            throw fields.getValue("scan_limit").createError("a keyspace cannot have both multi_get and scan_limit");
        }
        return new KeyspaceLoad(
                keyspaceName,
                Math.clamp(
                        Math.round(listedKeyCount * overrides.keyScale()),
                        Math.max(1, multiGetKeyCount),
                        Integer.MAX_VALUE),
                fields.getDouble("weight", 0, MAX_WEIGHT, 1),
                fields.getValue("read_fraction").asDouble(0, 1),
                fields.getDouble("delete_fraction", 0, 1, 0),
                readValueSize(fields.getValue("value_bytes")),
                fields.findValue("distribution")
                        .map(distribution -> readDistribution(distribution, listedKeyCount))
                        .orElseGet(Distribution.Uniform::new),
                fields.getDouble("locality", 0, 1, 0),
                multiGetKeyCount,
                scanLimit);
    }

    private static ValueSize readValueSize(YamlValue value) {
        YamlMapping fields = value.asMapping("median", "p99", "format");
        int median = fields.getValue("median").asInt(1, Limits.MAX_VALUE_BYTES);
        String format = fields.findValue("format")
                .map(name -> name.asChoice("format", List.of("random", "json")))
                .orElse("random");
        return new ValueSize(
                median,
                fields.getInt("p99", median, Limits.MAX_VALUE_BYTES, median),
                ValueSize.Format.valueOf(format.toUpperCase(Locale.ROOT)));
    }

    private static Distribution readDistribution(YamlValue value, int keyCount) {
        String type = value.asMapping("type", "theta", "new_keys", "hot_keys", "hot_fraction")
                .getValue("type")
                .asChoice("distribution", List.of("zipf", "latest", "uniform", "hotspot"));
        return switch (type) {
            case "zipf" -> new Distribution.Zipf(readTheta(value.asMapping("type", "theta")));
            case "latest" -> {
                YamlMapping fields = value.asMapping("type", "theta", "new_keys");
                yield new Distribution.Latest(readTheta(fields), fields.getInt("new_keys", 0, Workload.MAX_KEYS, 0));
            }
            case "hotspot" -> {
                YamlMapping fields = value.asMapping("type", "hot_keys", "hot_fraction");
                yield new Distribution.Hotspot(
                        fields.getValue("hot_keys").asInt(1, keyCount),
                        fields.getValue("hot_fraction").asDouble(0, 1));
            }
            default -> {
                value.asMapping("type");
                yield new Distribution.Uniform();
            }
        };
    }

    private static double readTheta(YamlMapping distribution) {
        return distribution.getValue("theta").asDouble(0, MAX_THETA);
    }

    private static List<Chain> readChains(List<YamlValue> values, List<KeyspaceLoad> keyspaces) {
        List<String> names = keyspaces.stream().map(KeyspaceLoad::name).toList();
        List<Chain> chains = new ArrayList<>();
        for (YamlValue value : values) {
            YamlMapping fields = value.asMapping("first", "second", "weight");
            chains.add(new Chain(
                    fields.getValue("first").asChoice("keyspace", names),
                    fields.getValue("second").asChoice("keyspace", names),
                    fields.getValue("weight").asDouble(0, 1)));
            if (chains.stream().mapToDouble(Chain::weight).sum() > 1) {
                throw fields.getValue("weight").createError("the weights of the chains add up to more than 1");
            }
        }
        return chains;
    }

    private static List<Phase> readPhases(List<YamlValue> values, int durationSeconds, double rate) {
        List<Phase> phases = new ArrayList<>();
        for (YamlValue value : values) {
            YamlMapping fields = value.asMapping("at_s", "rate_multiplier");
            if (rate == 0) {
                throw value.createError("a closed loop (rate_ops_s: 0) has no rate to multiply");
            }
            double atSeconds = readStartTime(fields, durationSeconds);
            if (phases.stream().anyMatch(phase -> phase.atSeconds() == atSeconds)) {
                throw value.createError("two phases start at %s s".formatted(atSeconds));
            }
            phases.add(new Phase(atSeconds, fields.getValue("rate_multiplier").asDouble(0, 1000)));
        }
        phases.sort(Comparator.comparingDouble(Phase::atSeconds));
        return phases;
    }

    private ScheduledFault readFault(YamlValue value, int durationSeconds) {
        YamlMapping fields =
                value.asMapping("at_s", "for_s", "action", "target", "from", "skew_ms", "latency_ms", "rate_kbit_s");
        FaultAction action = fields.getValue("action").asEnum(FaultAction.class);
        FaultTarget target = readTarget(fields.getValue("target"));
        List<FaultTarget> otherSide =
                fields
                        .findValue("from")
                        .map(from -> from.isList() ? from.asList() : List.of(from))
                        .orElse(List.of())
                        .stream()
                        .map(this::readTarget)
                        .toList();
        long skewMillis = fields.getLong("skew_ms", -MAX_SKEW_MILLIS, MAX_SKEW_MILLIS, 0);
        Integer latencyMillis = findPositiveInt(fields, "latency_ms");
        Integer rateKbitPerSecond = findPositiveInt(fields, "rate_kbit_s");
        return new ScheduledFault(
                readStartTime(fields, durationSeconds),
                fields.getDouble("for_s", 0.001, Workload.MAX_DURATION_SECONDS, durationSeconds),
                locateErrors(
                        value,
                        () -> new Fault(action, target, otherSide, skewMillis, latencyMillis, rateKbitPerSecond)));
    }

    private static @Nullable Integer findPositiveInt(YamlMapping fields, String key) {
        return fields.findValue(key)
                .map(value -> value.asInt(1, Integer.MAX_VALUE))
                .orElse(null);
    }

    private FaultTarget readTarget(YamlValue value) {
        String text = value.asString();
        FaultTarget target = locateErrors(value, () -> FaultTarget.parseText(text));
        locateErrors(value, () -> target.findNodes(map));
        return target;
    }

    private static double readStartTime(YamlMapping fields, int durationSeconds) {
        YamlValue value = fields.getValue("at_s");
        double atSeconds = value.asDouble(0, Workload.MAX_DURATION_SECONDS);
        if (atSeconds >= durationSeconds) {
            throw value.createError(String.format(
                    Locale.ROOT, "%s is not before the end of the run at %d s", value.asString(), durationSeconds));
        }
        return atSeconds;
    }

    /** Reports an argument that {@code action} rejects as an error at the line of {@code value}. */
    private static <T> T locateErrors(YamlValue value, Supplier<T> action) {
        try {
            return action.get();
        } catch (IllegalArgumentException e) {
            throw value.createError(String.valueOf(e.getMessage()));
        }
    }
}

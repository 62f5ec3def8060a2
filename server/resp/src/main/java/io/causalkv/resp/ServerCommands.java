package io.causalkv.resp;

import static io.causalkv.resp.RespValue.ofArray;
import static io.causalkv.resp.RespValue.ofText;

import io.causalkv.core.wire.Fields;
import io.causalkv.resp.RespValue.Numeric;
import io.causalkv.server.admission.RequestScheduler;
import io.causalkv.server.metrics.ServerMetrics.Counter;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The commands that describe the server. */
final class ServerCommands {
    /** Clients choose their handshake by this version. */
    private static final String REDIS_VERSION = "7.0.0";

    private static final Set<String> ALL_SECTIONS = Set.of("ALL", "DEFAULT", "EVERYTHING");
    private static final RespValue EMPTY_SET = new RespValue.Aggregate(RespValue.Kind.SET, List.of());
    private static final Map<String, String> SETTINGS = new TreeMap<>(Map.of(
            "appendonly", "yes",
            "appendfsync", "always",
            "save", "",
            "databases", "1",
            "maxmemory", "0",
            "maxmemory-policy", "noeviction",
            "timeout", "0"));

    private ServerCommands() {}

    /** Returns the reply to HELLO. */
    static RespValue describeServer(ClientState client) {
        return RespValue.ofMap(Stream.of(
                        Map.entry("server", ofText("causalkv")),
                        Map.entry("version", ofText(REDIS_VERSION)),
                        Map.entry("proto", new Numeric(client.getProtocolVersion())),
                        Map.entry("id", new Numeric(client.getId())),
                        Map.entry("mode", ofText("standalone")),
                        Map.entry("role", ofText("master")),
                        Map.entry("modules", ofArray(List.of())))
                .flatMap(field -> Stream.of(ofText(field.getKey()), field.getValue()))
                .toList());
    }

    static RespValue runInfo(ClientState client, List<byte[]> arguments) {
        RespServer server = client.getServer();
        Set<String> names = arguments.stream().skip(1).map(Arguments::toName).collect(Collectors.toSet());
        boolean includesAll = names.isEmpty() || !Collections.disjoint(names, ALL_SECTIONS);
        return RespValue.ofVerbatimText(listInfoSections(server).stream()
                .filter(lines -> includesAll || names.contains(lines.getFirst().toUpperCase(Locale.ROOT)))
                .map(lines -> "# " + String.join("\r\n", lines) + "\r\n")
                .collect(Collectors.joining("\r\n")));
    }

    /** Each section is its name and its lines. The counts of bytes and rejected connections include the native port. */
    private static List<List<String>> listInfoSections(RespServer server) {
        CommandStatistics statistics = server.getStatistics();
        RequestScheduler scheduler = server.getScheduler();
        Runtime runtime = Runtime.getRuntime();
        return List.of(
                List.of(
                        "Server",
                        "redis_version:" + REDIS_VERSION,
                        "redis_mode:standalone",
                        "server_name:causalkv",
                        "site:" + server.getSiteName(),
                        "process_id:" + ProcessHandle.current().pid(),
                        "uptime_in_seconds:"
                                + ManagementFactory.getRuntimeMXBean().getUptime() / 1000),
                List.of(
                        "Clients",
                        "connected_clients:" + server.getConnectionCount(),
                        "maxclients:" + server.getMaxConnectionCount(),
                        "blocked_clients:0"),
                List.of(
                        "Memory",
                        "used_memory:" + (runtime.totalMemory() - runtime.freeMemory()),
                        "mem_clients_normal:" + server.getMemory().getUsedBytes(),
                        "maxmemory:0",
                        "maxmemory_policy:noeviction"),
                List.of("Persistence", "loading:0"),
                List.of(
                        "Stats",
                        "total_connections_received:" + server.getAcceptedCount(),
                        "total_commands_processed:" + statistics.getCommandCount(),
                        "total_net_input_bytes:" + scheduler.getCount(Counter.CLIENT_RECEIVED_BYTES),
                        "total_net_output_bytes:" + scheduler.getCount(Counter.CLIENT_SENT_BYTES),
                        "rejected_connections:" + scheduler.getCount(Counter.REJECTED_CONNECTIONS),
                        "evicted_keys:0",
                        "total_error_replies:" + statistics.getErrorCount()),
                List.of("Replication", "role:master"),
                createSection("Commandstats", statistics.listCommandLines()),
                createSection("Errorstats", statistics.listErrorLines()),
                List.of("Cluster", "cluster_enabled:0"));
    }

    private static List<String> createSection(String name, List<String> lines) {
        return Stream.concat(Stream.of(name), lines.stream()).toList();
    }

    static RespValue runTime(ClientState client, List<byte[]> arguments) {
        Instant now = Instant.now();
        return ofArray(
                List.of(ofText(Long.toString(now.getEpochSecond())), ofText(Long.toString(now.getNano() / 1000))));
    }

    static RespValue runRole(ClientState client, List<byte[]> arguments) {
        return ofArray(List.of(ofText("master"), new Numeric(0), ofArray(List.of())));
    }

    static RespValue runConfigGet(ClientState client, List<byte[]> arguments) {
        List<byte[]> patterns = arguments.stream()
                .skip(2)
                .map(pattern -> toLowerCaseBytes(Arguments.toName(pattern)))
                .toList();
        return RespValue.ofMap(SETTINGS.entrySet().stream()
                .filter(setting -> patterns.stream()
                        .anyMatch(pattern -> Glob.matchesPattern(pattern, toLowerCaseBytes(setting.getKey()))))
                .flatMap(setting -> Stream.of(ofText(setting.getKey()), ofText(setting.getValue())))
                .toList());
    }

    static RespValue runCommandCount(ClientState client, List<byte[]> arguments) {
        return new Numeric(CommandTable.getEntries().size());
    }

    static RespValue runCommandList(ClientState client, List<byte[]> arguments) {
        List<String> options = arguments.stream().skip(2).map(Arguments::toName).toList();
        if (!options.isEmpty() && !options.equals(List.of("FILTERBY", "PATTERN", options.getLast()))) {
            throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
        }
        byte[] pattern = toLowerCaseBytes(options.isEmpty() ? "*" : options.getLast());
        return ofArray(CommandTable.getEntries().stream()
                .map(entry -> toLowerCaseBytes(entry.name()))
                .filter(name -> Glob.matchesPattern(pattern, name))
                .<RespValue>map(RespValue.Bulk::new)
                .toList());
    }

    static RespValue runCommandInfo(ClientState client, List<byte[]> arguments) {
        Stream<String> names = arguments.size() <= 2
                ? CommandTable.getEntries().stream().map(CommandTable.Entry::name)
                : arguments.stream().skip(2).map(Arguments::toName);
        return ofArray(names.map(ServerCommands::describeCommand).toList());
    }

    /** The last four fields, for ACL categories, tips, key specifications and subcommands, are empty. */
    private static RespValue describeCommand(String name) {
        CommandTable.Entry entry = CommandTable.findEntry(name);
        if (entry == null) {
            return new RespValue.Bulk(null);
        }
        List<RespValue> flags = entry.keys() == CommandTable.Keys.NONE
                ? List.of()
                : List.of(new RespValue.Status(entry.command() instanceof Command.Write ? "write" : "readonly"));
        return ofArray(List.of(
                ofText(name.toLowerCase(Locale.ROOT)),
                new Numeric(entry.arity()),
                new RespValue.Aggregate(RespValue.Kind.SET, flags),
                new Numeric(entry.keys().firstIndex),
                new Numeric(entry.keys().lastIndex),
                new Numeric(entry.keys().step),
                EMPTY_SET,
                EMPTY_SET,
                EMPTY_SET,
                EMPTY_SET));
    }

    private static byte[] toLowerCaseBytes(String text) {
        return text.toLowerCase(Locale.ROOT).getBytes(StandardCharsets.ISO_8859_1);
    }
}

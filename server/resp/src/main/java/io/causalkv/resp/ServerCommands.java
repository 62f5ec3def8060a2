package io.causalkv.resp;

import static io.causalkv.resp.RespValue.ofArray;
import static io.causalkv.resp.RespValue.ofText;

import io.causalkv.core.wire.Fields;
import io.causalkv.resp.RespValue.Numeric;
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
        return new RespValue.Verbatim(Stream.of(
                        List.of(
                                "Server",
                                "redis_version:" + REDIS_VERSION,
                                "redis_mode:standalone",
                                "server_name:causalkv",
                                "site:" + server.getSiteName()),
                        List.of("Clients", "connected_clients:" + server.getConnectionCount()),
                        List.of("Persistence", "loading:0"),
                        List.of("Replication", "role:master"),
                        List.of("Cluster", "cluster_enabled:0"))
                .filter(lines -> includesAll || names.contains(lines.getFirst().toUpperCase(Locale.ROOT)))
                .map(lines -> "# " + String.join("\r\n", lines) + "\r\n")
                .collect(Collectors.joining("\r\n")));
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

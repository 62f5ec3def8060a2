package io.causalkv.resp;

import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Fields;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** SESSION, and the commands that stock clients send when they connect. */
final class ConnectionCommands {
    /** Clients choose their handshake by this version. */
    private static final String REDIS_VERSION = "7.0.0";

    private static final int MAX_CLIENT_NAME_BYTES = 256;
    private static final Map<String, String> SETTINGS =
            Map.of("APPENDONLY", "yes", "APPENDFSYNC", "always", "SAVE", "", "DATABASES", "1");

    private ConnectionCommands() {}

    static void runSession(RespConnection connection, List<byte[]> arguments) {
        RespWriter writer = connection.getWriter();
        String subcommand = CommandTable.toName(arguments.get(1));
        if (subcommand.equals("EXPORT") && arguments.size() == 2) {
            writer.writeText(connection.getServer().createTokenCodec().encodeText(connection.getSession()));
        } else if (subcommand.equals("IMPORT") && arguments.size() == 3) {
            long clusterTimeMicros = connection.getEngine().getClusterTimeMicros();
            connection
                    .getSession()
                    .mergeState(connection
                            .getServer()
                            .createTokenCodec()
                            .decodeText(toText(arguments.get(2)), clusterTimeMicros));
            writer.writeOk();
        } else if (subcommand.equals("RESET") && arguments.size() == 2) {
            connection.resetSession();
            writer.writeOk();
        } else {
            throw Fields.createMalformed("expected SESSION EXPORT, SESSION IMPORT token or SESSION RESET");
        }
    }

    static void runAuth(RespConnection connection, List<byte[]> arguments) {
        if (authenticateUser(
                connection, arguments.size() == 3 ? toText(arguments.get(1)) : "default", arguments.getLast())) {
            connection.getWriter().writeOk();
        }
    }

    static void runHello(RespConnection connection, List<byte[]> arguments) {
        RespWriter writer = connection.getWriter();
        String version = arguments.size() == 1
                ? String.valueOf(writer.getProtocolVersion())
                : CommandTable.toName(arguments.get(1));
        if (!version.equals("2") && !version.equals("3")) {
            writer.writeError("NOPROTO unsupported protocol version");
            return;
        }
        byte[] clientName = connection.getClientName();
        int index = 2;
        while (index < arguments.size()) {
            String option = CommandTable.toName(arguments.get(index));
            if (option.equals("AUTH") && index + 2 < arguments.size()) {
                if (!authenticateUser(connection, toText(arguments.get(index + 1)), arguments.get(index + 2))) {
                    return;
                }
                index += 3;
            } else if (option.equals("SETNAME") && index + 1 < arguments.size()) {
                clientName = checkClientName(arguments.get(index + 1));
                index += 2;
            } else {
                throw Fields.createMalformed("expected HELLO [version [AUTH user password] [SETNAME name]]");
            }
        }
        if (!connection.isAuthenticated()) {
            writer.writeError("NOAUTH HELLO needs the AUTH option, or an earlier AUTH command");
            return;
        }
        connection.setClientName(clientName);
        writer.setProtocolVersion(Integer.parseInt(version));
        writeHelloReply(writer, connection.getId());
    }

    static void runPing(RespConnection connection, List<byte[]> arguments) {
        if (arguments.size() == 1) {
            connection.getWriter().writeStatus("PONG");
        } else {
            connection.getWriter().writeBulk(arguments.get(1));
        }
    }

    static void runSelect(RespConnection connection, List<byte[]> arguments) {
        if (!CommandTable.toName(arguments.get(1)).equals("0")) {
            throw Fields.createMalformed("only database 0 exists; name a keyspace in the key, as in carts/alice");
        }
        connection.getWriter().writeOk();
    }

    static void runClient(RespConnection connection, List<byte[]> arguments) {
        RespWriter writer = connection.getWriter();
        switch (CommandTable.toName(arguments.get(1))) {
            case "ID" -> writer.writeInteger(connection.getId());
            case "GETNAME" -> writer.writeBulk(connection.getClientName());
            case "SETINFO" -> writer.writeOk();
            case "SETNAME" -> {
                if (arguments.size() != 3) {
                    throw Fields.createMalformed("expected CLIENT SETNAME name");
                }
                connection.setClientName(checkClientName(arguments.get(2)));
                writer.writeOk();
            }
            default -> throw Fields.createMalformed("unknown subcommand " + RespErrors.quoteArgument(arguments.get(1)));
        }
    }

    static void runInfo(RespConnection connection, List<byte[]> arguments) {
        RespServer server = connection.getServer();
        connection
                .getWriter()
                .writeText(String.join(
                        "\r\n",
                        "# Server",
                        "redis_version:" + REDIS_VERSION,
                        "redis_mode:standalone",
                        "server_name:causalkv",
                        "site:" + server.getSiteName(),
                        "",
                        "# Clients",
                        "connected_clients:" + server.getConnectionCount(),
                        "",
                        "# Persistence",
                        "loading:0",
                        "",
                        "# Replication",
                        "role:master",
                        "",
                        "# Cluster",
                        "cluster_enabled:0",
                        ""));
    }

    /** Clients read the command table only for hints and for cluster routing, and accept an empty one. */
    static void runCommand(RespConnection connection, List<byte[]> arguments) {
        switch (arguments.size() == 1 ? "INFO" : CommandTable.toName(arguments.get(1))) {
            case "DOCS" -> connection.getWriter().startMap(0);
            case "INFO", "LIST" -> connection.getWriter().startArray(0);
            case "COUNT" -> connection.getWriter().writeInteger(0);
            default -> throw Fields.createMalformed("unknown subcommand " + RespErrors.quoteArgument(arguments.get(1)));
        }
    }

    static void runConfig(RespConnection connection, List<byte[]> arguments) {
        if (!CommandTable.toName(arguments.get(1)).equals("GET")) {
            throw Fields.createMalformed("only CONFIG GET is supported: a node is configured by its file");
        }
        List<String> names = arguments.stream()
                .skip(2)
                .map(CommandTable::toName)
                .filter(SETTINGS::containsKey)
                .distinct()
                .toList();
        RespWriter writer = connection.getWriter();
        writer.startMap(names.size());
        for (String name : names) {
            writer.writeText(name.toLowerCase(Locale.ROOT));
            writer.writeText(SETTINGS.get(name));
        }
    }

    static void runReset(RespConnection connection, List<byte[]> arguments) {
        connection.resetConnection();
        connection.getWriter().writeStatus("RESET");
    }

    static void runQuit(RespConnection connection, List<byte[]> arguments) {
        connection.getWriter().writeOk();
        var _ = connection.closeAfterCommand();
    }

    /** Returns false after writing the error reply. */
    private static boolean authenticateUser(RespConnection connection, String user, byte[] password) {
        try {
            connection.setPrincipal(connection.getServer().getSecurity().authenticate(user, toText(password)));
            return true;
        } catch (InvalidInputException e) {
            connection.getWriter().writeError("WRONGPASS invalid username-password pair");
            return false;
        }
    }

    private static void writeHelloReply(RespWriter writer, long connectionId) {
        writer.startMap(7);
        Stream.of("server", "causalkv", "version", REDIS_VERSION, "proto").forEach(writer::writeText);
        writer.writeInteger(writer.getProtocolVersion());
        writer.writeText("id");
        writer.writeInteger(connectionId);
        Stream.of("mode", "standalone", "role", "master", "modules").forEach(writer::writeText);
        writer.startArray(0);
    }

    private static byte[] checkClientName(byte[] name) {
        if (name.length > MAX_CLIENT_NAME_BYTES) {
            throw Fields.createMalformed(
                    "client name has %d bytes; the limit is %d".formatted(name.length, MAX_CLIENT_NAME_BYTES));
        }
        return name;
    }

    private static String toText(byte[] argument) {
        return new String(argument, StandardCharsets.UTF_8);
    }
}

package io.causalkv.resp;

import io.causalkv.core.ErrorCode;
import io.causalkv.core.InvalidInputException;
import io.causalkv.core.wire.Fields;
import io.causalkv.server.security.Principal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The commands that read or change the state of their connection. Errors have Redis's text, which clients match. */
final class ConnectionCommands {
    private static final int MAX_CLIENT_NAME_BYTES = 256;
    private static final String DEFAULT_USER = "default";
    private static final RespValue WRONG_PASSWORD = new RespValue.ErrorReply(
            "WRONGPASS invalid username-password pair or user is disabled.", ErrorCode.UNAUTHENTICATED);

    private ConnectionCommands() {}

    static RespValue runAuth(ClientState client, List<byte[]> arguments) {
        if (arguments.size() > 3) {
            throw Fields.createMalformed(Arguments.SYNTAX_ERROR);
        }
        if (arguments.size() == 2 && !client.getServer().getSecurity().isEnabled()) {
            throw Fields.createMalformed("AUTH <password> called without any password configured for the default user."
                    + " Are you sure your configuration is correct?");
        }
        String user = arguments.size() == 3 ? Arguments.toText(arguments.get(1)) : DEFAULT_USER;
        return authenticateUser(client, user, arguments.getLast()) ? RespValue.Status.OK : WRONG_PASSWORD;
    }

    static RespValue runHello(ClientState client, List<byte[]> arguments) {
        long version = arguments.size() == 1
                ? client.getProtocolVersion()
                : Arguments.parseInteger(arguments.get(1), "Protocol version is not an integer or out of range");
        if (version != 2 && version != 3) {
            return RespValue.ofError("NOPROTO unsupported protocol version");
        }
        byte[] name = client.getName();
        List<byte[]> credentials = List.of();
        int index = 2;
        while (index < arguments.size()) {
            String option = Arguments.toName(arguments.get(index));
            if (option.equals("AUTH") && index + 2 < arguments.size()) {
                credentials = arguments.subList(index + 1, index + 3);
                index += 3;
            } else if (option.equals("SETNAME") && index + 1 < arguments.size()) {
                name = parseClientName(arguments.get(index + 1));
                index += 2;
            } else {
                throw Fields.createMalformed(
                        "Syntax error in HELLO option " + RespErrors.quoteArgument(arguments.get(index)));
            }
        }
        if (!credentials.isEmpty()
                && !authenticateUser(client, Arguments.toText(credentials.getFirst()), credentials.getLast())) {
            return WRONG_PASSWORD;
        }
        if (!client.isAuthenticated()) {
            return RespErrors.createError(
                    ErrorCode.UNAUTHENTICATED, "HELLO needs the AUTH option, or an earlier AUTH command");
        }
        client.setName(name);
        client.setProtocolVersion((int) version);
        return ServerCommands.describeServer(client);
    }

    static RespValue runPing(ClientState client, List<byte[]> arguments) {
        return createPingReply(arguments);
    }

    static Plan planPing(List<byte[]> arguments) {
        RespValue reply = createPingReply(arguments);
        return new Plan(List.of(), _ -> reply);
    }

    private static RespValue createPingReply(List<byte[]> arguments) {
        if (arguments.size() > 2) {
            throw Fields.createMalformed(CommandTable.describeWrongCount("PING"));
        }
        return arguments.size() == 1 ? new RespValue.Status("PONG") : new RespValue.Bulk(arguments.get(1));
    }

    static RespValue runSelect(ClientState client, List<byte[]> arguments) {
        if (Arguments.parseInteger(arguments.get(1)) != 0) {
            throw Fields.createMalformed(
                    "DB index is out of range: only database 0 exists; name a keyspace in the key, as in carts/alice");
        }
        return RespValue.Status.OK;
    }

    static RespValue runSetName(ClientState client, List<byte[]> arguments) {
        client.setName(parseClientName(arguments.get(2)));
        return RespValue.Status.OK;
    }

    static RespValue runReset(ClientState client, List<byte[]> arguments) {
        client.resetState();
        return new RespValue.Status("RESET");
    }

    static RespValue runQuit(ClientState client, List<byte[]> arguments) {
        client.beginQuitting();
        return RespValue.Status.OK;
    }

    static RespValue runMulti(ClientState client, List<byte[]> arguments) {
        client.beginBlock();
        return RespValue.Status.OK;
    }

    static RespValue runUnwatch(ClientState client, List<byte[]> arguments) {
        client.removeWatch();
        return RespValue.Status.OK;
    }

    static RespValue runDiscard(ClientState client, List<byte[]> arguments) {
        client.endBlock("DISCARD");
        return RespValue.Status.OK;
    }

    /** A cluster without security has only the default user, so that no client takes it for a secured one. */
    private static boolean authenticateUser(ClientState client, String user, byte[] password) {
        if (!client.getServer().getSecurity().isEnabled()) {
            return user.equals(DEFAULT_USER);
        }
        Principal principal;
        try {
            principal = client.getServer().getSecurity().authenticate(user, Arguments.toText(password));
        } catch (InvalidInputException e) {
            return false;
        }
        client.setPrincipal(principal);
        return true;
    }

    /** Returns null for the empty name, which removes the name. */
    private static byte @Nullable [] parseClientName(byte[] name) {
        if (name.length > MAX_CLIENT_NAME_BYTES) {
            throw Fields.createMalformed(
                    "client name has " + name.length + " bytes; the limit is " + MAX_CLIENT_NAME_BYTES);
        }
        for (byte character : name) {
            if (character < '!' || character > '~') {
                throw Fields.createMalformed("Client names cannot contain spaces, newlines or special characters.");
            }
        }
        return name.length == 0 ? null : name;
    }
}

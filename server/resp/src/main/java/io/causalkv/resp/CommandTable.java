package io.causalkv.resp;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** The supported commands, and the reasons why others are not. */
final class CommandTable {
    private static final int UNLIMITED = Integer.MAX_VALUE;
    private static final int MAX_NAME_BYTES = 32;
    private static final Map<String, Entry> ENTRIES = new HashMap<>();
    private static final Map<String, String> REFUSAL_REASONS = new HashMap<>();

    /** The argument counts include the name. */
    private record Entry(int minCount, int maxCount, int countStep, Command command) {}

    static {
        addCommand("GET", 2, 2, 1, new Command.Read(ReadCommands::listStringKeys, ReadCommands::writeValue));
        addCommand("MGET", 2, UNLIMITED, 1, new Command.Read(ReadCommands::listStringKeys, ReadCommands::writeValues));
        addCommand("STRLEN", 2, 2, 1, new Command.Read(ReadCommands::listStringKeys, ReadCommands::writeLength));
        addCommand("HGET", 3, 3, 1, new Command.Read(ReadCommands::listFieldKeys, ReadCommands::writeValue));
        addCommand("HMGET", 3, UNLIMITED, 1, new Command.Read(ReadCommands::listFieldKeys, ReadCommands::writeValues));
        addCommand("HEXISTS", 3, 3, 1, new Command.Read(ReadCommands::listFieldKeys, ReadCommands::writePresence));
        addCommand("EXISTS", 2, UNLIMITED, 1, new Command.Deferred(ScanCommands::runExists));
        addCommand("TYPE", 2, 2, 1, new Command.Deferred(ScanCommands::runType));
        addCommand("HGETALL", 2, 2, 1, new Command.Deferred(ScanCommands::runHgetall));
        addCommand("HKEYS", 2, 2, 1, new Command.Deferred(ScanCommands::runHkeys));
        addCommand("HVALS", 2, 2, 1, new Command.Deferred(ScanCommands::runHvals));
        addCommand("HLEN", 2, 2, 1, new Command.Deferred(ScanCommands::runHlen));
        addCommand("HSCAN", 3, UNLIMITED, 1, new Command.Deferred(HashScan::runHscan));
        addCommand("SET", 3, UNLIMITED, 1, new Command.Deferred(WriteCommands::runSet));
        addCommand("MSET", 3, UNLIMITED, 2, new Command.Deferred(WriteCommands::runMset));
        addCommand("DEL", 2, UNLIMITED, 1, new Command.Deferred(WriteCommands::runDel));
        addCommand("UNLINK", 2, UNLIMITED, 1, new Command.Deferred(WriteCommands::runDel));
        addCommand("HSET", 4, UNLIMITED, 2, new Command.Deferred(WriteCommands::runHset));
        addCommand("HMSET", 4, UNLIMITED, 2, new Command.Deferred(WriteCommands::runHmset));
        addCommand("HDEL", 3, UNLIMITED, 1, new Command.Deferred(WriteCommands::runHdel));
        addCommand("SESSION", 2, 3, 1, new Command.Immediate(ConnectionCommands::runSession));
        addCommand("AUTH", 2, 3, 1, new Command.Immediate(ConnectionCommands::runAuth));
        addCommand("HELLO", 1, 7, 1, new Command.Immediate(ConnectionCommands::runHello));
        addCommand("PING", 1, 2, 1, new Command.Immediate(ConnectionCommands::runPing));
        addCommand("ECHO", 2, 2, 1, new Command.Immediate(ConnectionCommands::runPing));
        addCommand("SELECT", 2, 2, 1, new Command.Immediate(ConnectionCommands::runSelect));
        addCommand("CLIENT", 2, UNLIMITED, 1, new Command.Immediate(ConnectionCommands::runClient));
        addCommand("INFO", 1, UNLIMITED, 1, new Command.Immediate(ConnectionCommands::runInfo));
        addCommand("COMMAND", 1, UNLIMITED, 1, new Command.Immediate(ConnectionCommands::runCommand));
        addCommand("CONFIG", 2, UNLIMITED, 1, new Command.Immediate(ConnectionCommands::runConfig));
        addCommand("RESET", 1, 1, 1, new Command.Immediate(ConnectionCommands::runReset));
        addCommand("QUIT", 1, UNLIMITED, 1, new Command.Immediate(ConnectionCommands::runQuit));

        addRefusals(
                "an atomic read-modify-write needs agreement between sites, and two sites could each apply theirs",
                "INCR INCRBY INCRBYFLOAT DECR DECRBY APPEND SETNX MSETNX GETSET GETDEL SETRANGE SETBIT RENAME RENAMENX COPY HSETNX HINCRBY HINCRBYFLOAT HGETDEL");
        addRefusals(
                "there are no transactions; a session's commands are causally ordered but not atomic",
                "MULTI EXEC DISCARD WATCH UNWATCH EVAL EVALSHA SCRIPT FUNCTION FCALL");
        addRefusals(
                "keys do not expire",
                "EXPIRE PEXPIRE EXPIREAT PEXPIREAT TTL PTTL PERSIST SETEX PSETEX GETEX HEXPIRE HSETEX HGETEX");
        addRefusals(
                "keys are spread over many nodes, and only a partition can be listed; use a hash and HSCAN",
                "KEYS SCAN DBSIZE RANDOMKEY FLUSHDB FLUSHALL");
        addRefusals(
                "only strings and hashes exist; a hash with ordered fields can model a list or a set",
                "LPUSH RPUSH LPOP RPOP LRANGE LLEN SADD SREM SPOP SMEMBERS SISMEMBER ZADD ZRANGE ZREM ZPOPMIN XADD XREAD");
        addRefusals("there is no publish/subscribe", "PUBLISH SUBSCRIBE PSUBSCRIBE MONITOR");
        addRefusals(
                "every node serves every key, so use the client's standalone mode",
                "CLUSTER SENTINEL READONLY READWRITE");
        addRefusals("every acknowledged write is already on disk at two sites", "WAIT WAITAOF SAVE BGSAVE");
    }

    private CommandTable() {}

    /** Returns a command, subcommand or option name in upper case. */
    static String toName(byte[] argument) {
        return new String(argument, 0, Math.min(argument.length, MAX_NAME_BYTES), StandardCharsets.ISO_8859_1)
                .toUpperCase(Locale.ROOT);
    }

    /** Returns the command, or one that replies with the error if the name or the argument count is invalid. */
    static Command findCommand(String name, List<byte[]> arguments) {
        Entry entry = ENTRIES.get(name);
        if (entry == null) {
            String reason = REFUSAL_REASONS.get(name);
            return createRefusal(
                    reason == null
                            ? "ERR unknown command " + RespErrors.quoteArgument(arguments.getFirst())
                            : "ERR %s is not supported: %s".formatted(name, reason));
        }
        int count = arguments.size();
        return count >= entry.minCount && count <= entry.maxCount && (count - entry.minCount) % entry.countStep == 0
                ? entry.command
                : createRefusal(
                        "ERR wrong number of arguments for '%s' command".formatted(name.toLowerCase(Locale.ROOT)));
    }

    static Command createRefusal(String error) {
        return new Command.Immediate((connection, _) -> connection.getWriter().writeError(error));
    }

    private static void addCommand(String name, int minCount, int maxCount, int countStep, Command command) {
        ENTRIES.put(name, new Entry(minCount, maxCount, countStep, command));
    }

    private static void addRefusals(String reason, String names) {
        Stream.of(names.split(" ", -1)).forEach(name -> REFUSAL_REASONS.put(name, reason));
    }
}

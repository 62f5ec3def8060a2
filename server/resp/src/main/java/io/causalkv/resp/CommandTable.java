package io.causalkv.resp;

import io.causalkv.client.model.ReadResult;
import io.causalkv.core.Key;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The supported commands, and the reasons why others are not. */
final class CommandTable {
    private static final Set<String> NAMES_WITH_SUBCOMMANDS = Set.of("SESSION", "CLIENT", "COMMAND", "CONFIG");
    private static final Map<String, Entry> ENTRIES = new LinkedHashMap<>();
    private static final Map<String, String> REFUSAL_REASONS = new HashMap<>();

    /** The arguments that are keys. A {@code lastIndex} of -1 is the last argument. */
    enum Keys {
        NONE(0, 0, 0),
        FIRST(1, 1, 1),
        ALL(1, -1, 1),
        PAIRS(1, -1, 2);

        final int firstIndex;
        final int lastIndex;
        final int step;

        Keys(int firstIndex, int lastIndex, int step) {
            this.firstIndex = firstIndex;
            this.lastIndex = lastIndex;
            this.step = step;
        }
    }

    /** As in Redis, {@code arity} is the number of arguments including the name, and is negated if it is a minimum. */
    record Entry(String name, int arity, Keys keys, Command command) {}

    static {
        addRead("GET", 2, Keys.FIRST, ReadCommands::listStringKeys, ReadCommands::toValue);
        addRead("MGET", -2, Keys.ALL, ReadCommands::listStringKeys, ReadCommands::toValues);
        addRead("STRLEN", 2, Keys.FIRST, ReadCommands::listStringKeys, ReadCommands::toLength);
        addRead("HGET", 3, Keys.FIRST, ReadCommands::listFieldKeys, ReadCommands::toValue);
        addRead("HMGET", -3, Keys.FIRST, ReadCommands::listFieldKeys, ReadCommands::toValues);
        addRead("HEXISTS", 3, Keys.FIRST, ReadCommands::listFieldKeys, ReadCommands::toPresence);
        addRead("HSTRLEN", 3, Keys.FIRST, ReadCommands::listFieldKeys, ReadCommands::toLength);
        addCommand(
                "GETRANGE SUBSTR", 4, Keys.FIRST, new Command.Read(ReadCommands::listRangeKey, ReadCommands::toRange));
        addCommand("EXISTS TOUCH", -2, Keys.ALL, new Command.Query(ScanCommands::runExists));
        addCommand("TYPE", 2, Keys.FIRST, new Command.Query(ScanCommands::runType));
        addCommand("TTL", 2, Keys.FIRST, ExpiryCommands.createQueryCommand(ExpiryCommands.Form.EX));
        addCommand("PTTL", 2, Keys.FIRST, ExpiryCommands.createQueryCommand(ExpiryCommands.Form.PX));
        addCommand("EXPIRETIME", 2, Keys.FIRST, ExpiryCommands.createQueryCommand(ExpiryCommands.Form.EXAT));
        addCommand("PEXPIRETIME", 2, Keys.FIRST, ExpiryCommands.createQueryCommand(ExpiryCommands.Form.PXAT));
        addCommand("PERSIST", 2, Keys.FIRST, new Command.Query(ExpiryCommands::runPersist));
        addCommand("HGETALL", 2, Keys.FIRST, new Command.Query(ScanCommands::runHgetall));
        addCommand("HKEYS", 2, Keys.FIRST, new Command.Query(ScanCommands::runHkeys));
        addCommand("HVALS", 2, Keys.FIRST, new Command.Query(ScanCommands::runHvals));
        addCommand("HLEN", 2, Keys.FIRST, new Command.Query(ScanCommands::runHlen));
        addCommand("HSCAN", -3, Keys.FIRST, new Command.Query(HashScan::runHscan));
        addCommand("SET", -3, Keys.FIRST, new Command.Write(WriteCommands::runSet));
        addCommand("SETEX", 4, Keys.FIRST, ExpiryCommands.createSetCommand(ExpiryCommands.Form.EX));
        addCommand("PSETEX", 4, Keys.FIRST, ExpiryCommands.createSetCommand(ExpiryCommands.Form.PX));
        addCommand("MSET", -3, Keys.PAIRS, new Command.Write(WriteCommands::runMset));
        addCommand("DEL UNLINK", -2, Keys.ALL, new Command.Write(KeyDeletion::runDel));
        addCommand("HSET", -4, Keys.FIRST, new Command.Write(WriteCommands::runHset));
        addCommand("HMSET", -4, Keys.FIRST, new Command.Write(WriteCommands::runHmset));
        addCommand("HDEL", -3, Keys.FIRST, new Command.Write(WriteCommands::runHdel));

        addCommand("SESSION|RUN", -5, Keys.NONE, new Command.Run());
        addCommand("SESSION|EXPORT", 2, Keys.NONE, new Command.Query(SessionCommands::runExport));
        addCommand("SESSION|IMPORT", 3, Keys.NONE, new Command.Import());
        addLocal("SESSION|RESET", 2, SessionCommands::runReset);

        addLocal("AUTH", -2, ConnectionCommands::runAuth);
        addLocal("HELLO", -1, ConnectionCommands::runHello);
        addLocal("PING", -1, ConnectionCommands::runPing);
        addLocal("ECHO", 2, ConnectionCommands::runPing);
        addLocal("SELECT", 2, ConnectionCommands::runSelect);
        addLocal("RESET", 1, ConnectionCommands::runReset);
        addLocal("QUIT", -1, ConnectionCommands::runQuit);
        addLocal("MULTI", 1, ConnectionCommands::runMulti);
        addLocal("DISCARD", 1, ConnectionCommands::runDiscard);
        addCommand("EXEC", 1, Keys.NONE, new Command.Exec());
        addLocal("UNWATCH", 1, (_, _) -> RespValue.Status.OK);
        addLocal("CLIENT|ID", 2, (client, _) -> new RespValue.Numeric(client.getId()));
        addLocal("CLIENT|GETNAME", 2, (client, _) -> new RespValue.Bulk(client.getName()));
        addLocal("CLIENT|SETNAME", 3, ConnectionCommands::runSetName);
        addLocal("CLIENT|SETINFO", 4, (_, _) -> RespValue.Status.OK);

        addLocal("INFO", -1, ServerCommands::runInfo);
        addLocal("TIME", 1, ServerCommands::runTime);
        addLocal("ROLE", 1, ServerCommands::runRole);
        addLocal("CONFIG|GET", -3, ServerCommands::runConfigGet);
        addLocal("COMMAND", -1, ServerCommands::runCommandInfo);
        addLocal("COMMAND|INFO", -2, ServerCommands::runCommandInfo);
        addLocal("COMMAND|LIST", -2, ServerCommands::runCommandList);
        addLocal("COMMAND|COUNT", 2, ServerCommands::runCommandCount);
        addLocal("COMMAND|DOCS", -2, (_, _) -> RespValue.ofMap(List.of()));

        addRefusals(
                "an atomic read-modify-write needs agreement between sites, and two sites could each apply theirs",
                "INCR INCRBY INCRBYFLOAT DECR DECRBY APPEND SETNX MSETNX GETSET GETDEL SETRANGE SETBIT RENAME RENAMENX COPY HSETNX HINCRBY HINCRBYFLOAT HGETDEL");
        addRefusals("a transaction cannot depend on a read; MULTI takes only plain writes to one key", "WATCH");
        addRefusals("there are no scripts; MULTI makes writes to one key atomic", "EVAL EVALSHA SCRIPT FUNCTION FCALL");
        addRefusals(ExpiryCommands.NEEDS_TRANSACTION, "EXPIRE PEXPIRE EXPIREAT PEXPIREAT GETEX");
        addRefusals("only the Java client and the command line set the expiry of a field", "HEXPIRE HSETEX HGETEX");
        addRefusals(
                "keys are spread over many nodes, and only a partition can be listed; use a hash and HSCAN",
                "KEYS SCAN DBSIZE RANDOMKEY FLUSHDB FLUSHALL");
        addRefusals(
                "only strings and hashes exist; a hash with ordered fields can model a list or a set",
                "LPUSH RPUSH LPOP RPOP LRANGE LLEN SADD SREM SPOP SMEMBERS SISMEMBER ZADD ZRANGE ZREM ZPOPMIN XADD XREAD");
        addRefusals("there is no publish/subscribe", "PUBLISH SUBSCRIBE PSUBSCRIBE MONITOR CLIENT|TRACKING");
        addRefusals(
                "every node serves every key, so use the client's standalone mode",
                "CLUSTER SENTINEL READONLY READWRITE");
        addRefusals("every acknowledged write is already on disk at two sites", "WAIT WAITAOF SAVE BGSAVE");
        addRefusals("any write can fail, and only its reply says so", "CLIENT|REPLY");
        addRefusals(
                "a node is administered through its configuration file and the causalkv command",
                "SHUTDOWN ACL REPLICAOF CONFIG|SET CONFIG|REWRITE CONFIG|RESETSTAT CLIENT|INFO CLIENT|LIST CLIENT|KILL CLIENT|PAUSE");
    }

    private CommandTable() {}

    static Collection<Entry> getEntries() {
        return ENTRIES.values();
    }

    static @Nullable Entry findEntry(String name) {
        return ENTRIES.get(name);
    }

    /** Returns the call for nonempty {@code arguments}. It is refused if their name or their count is invalid. */
    static Call createCall(List<byte[]> arguments) {
        String name = Arguments.toName(arguments.getFirst());
        int count = arguments.size();
        boolean hasSubcommands = NAMES_WITH_SUBCOMMANDS.contains(name);
        if (hasSubcommands && count > 1) {
            name += "|" + Arguments.toName(arguments.get(1));
        } else if (name.contains("|")) {
            return Call.createRefused(RespValue.ofError(describeUnknownCommand(arguments)));
        }
        Entry entry = ENTRIES.get(name);
        if (entry != null && (entry.arity < 0 ? count >= -entry.arity : count == entry.arity)) {
            return new Call(name, entry.command, arguments);
        }
        String error;
        if (entry != null || (hasSubcommands && count == 1)) {
            error = "ERR " + describeWrongCount(name);
        } else if (REFUSAL_REASONS.containsKey(name)) {
            error = "ERR %s is not supported: %s".formatted(name.replace('|', ' '), REFUSAL_REASONS.get(name));
        } else {
            error = hasSubcommands ? describeUnknownSubcommand(arguments) : describeUnknownCommand(arguments);
        }
        return new Call(name, new Command.Refused(RespValue.ofError(error)), arguments);
    }

    static String describeWrongCount(String name) {
        return "wrong number of arguments for '%s' command".formatted(name.toLowerCase(Locale.ROOT));
    }

    private static String describeUnknownSubcommand(List<byte[]> arguments) {
        String prefix = Arguments.toName(arguments.getFirst()) + "|";
        List<String> subcommands = ENTRIES.keySet().stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .toList();
        return "ERR unknown subcommand %s. Try one of %s."
                .formatted(RespErrors.quoteArgument(arguments.get(1)), String.join(", ", subcommands));
    }

    private static String describeUnknownCommand(List<byte[]> arguments) {
        var quoted = new StringBuilder();
        for (int index = 1; index < arguments.size() && quoted.length() < RespErrors.MAX_QUOTED_BYTES; index++) {
            quoted.append(RespErrors.quoteArgument(arguments.get(index), RespErrors.MAX_QUOTED_BYTES - quoted.length()))
                    .append(' ');
        }
        return "ERR unknown command %s, with args beginning with: %s"
                .formatted(RespErrors.quoteArgument(arguments.getFirst()), quoted);
    }

    private static void addRead(
            String names,
            int arity,
            Keys keys,
            Function<List<byte[]>, List<Key>> keyLister,
            Function<List<ReadResult>, RespValue> replyBuilder) {
        addCommand(names, arity, keys, new Command.Read(keyLister, (_, results) -> replyBuilder.apply(results)));
    }

    private static void addLocal(String names, int arity, BiFunction<ClientState, List<byte[]>, RespValue> handler) {
        addCommand(names, arity, Keys.NONE, new Command.Local(handler));
    }

    private static void addCommand(String names, int arity, Keys keys, Command command) {
        Stream.of(names.split(" ", -1)).forEach(name -> ENTRIES.put(name, new Entry(name, arity, keys, command)));
    }

    private static void addRefusals(String reason, String names) {
        Stream.of(names.split(" ", -1)).forEach(name -> REFUSAL_REASONS.put(name, reason));
    }
}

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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The supported commands, and the reasons why others are not. */
final class CommandTable {
    private static final Set<String> NAMES_WITH_SUBCOMMANDS =
            Set.of("SESSION", "FEED", "SCRIPT", "CLIENT", "COMMAND", "CONFIG");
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

        List<byte[]> selectKeys(List<byte[]> arguments) {
            int endIndex = lastIndex < 0 ? arguments.size() - 1 : lastIndex;
            return this == NONE
                    ? List.of()
                    : IntStream.iterate(firstIndex, index -> index <= endIndex, index -> index + step)
                            .mapToObj(arguments::get)
                            .toList();
        }
    }

    /** As in Redis, {@code arity} is the number of arguments including the name, and is negated if it is a minimum. A command without a {@code planFactory} cannot follow MULTI. */
    record Entry(String name, int arity, Keys keys, Command command, Plan.@Nullable Factory planFactory) {}

    static {
        addRead("GET", 2, Keys.FIRST, ReadCommands::listStringKeys, ReadCommands::toValue);
        addRead("MGET", -2, Keys.ALL, ReadCommands::listStringKeys, ReadCommands::toValues);
        addRead("STRLEN", 2, Keys.FIRST, ReadCommands::listStringKeys, ReadCommands::toLength);
        addRead("HGET", 3, Keys.FIRST, ReadCommands::listFieldKeys, ReadCommands::toValue);
        addRead("HMGET", -3, Keys.FIRST, ReadCommands::listFieldKeys, ReadCommands::toValues);
        addRead("HEXISTS", 3, Keys.FIRST, ReadCommands::listFieldKeys, ReadCommands::toPresence);
        addRead("HSTRLEN", 3, Keys.FIRST, ReadCommands::listFieldKeys, ReadCommands::toLength);
        addRead("GETRANGE SUBSTR", 4, Keys.FIRST, new Command.Read(ReadCommands::listRangeKey, ReadCommands::toRange));
        addCommand("EXISTS TOUCH", -2, Keys.ALL, new Command.Query(ScanCommands::runExists), ReadPlans::planExists);
        addCommand("TYPE", 2, Keys.FIRST, new Command.Query(ScanCommands::runType), ReadPlans::planType);
        for (HashView view : HashView.values()) {
            addCommand(
                    view.name(),
                    2,
                    Keys.FIRST,
                    new Command.Query((execution, arguments) -> HashSnapshot.readHash(view, execution, arguments)),
                    arguments -> ReadPlans.planHashRead(view, arguments));
        }
        addCommand("HSCAN", -3, Keys.FIRST, new Command.Query(HashScan::runHscan));
        addCommand("HRANGE", -4, Keys.FIRST, new Command.Query(HashRange::runHrange));
        addCommand("SCAN", -2, Keys.NONE, new Command.Query(KeyListing::runScan));
        addCommand("KEYS", 2, Keys.NONE, new Command.Query(KeyListing::runKeys));
        addCommand("FEED|CURSORS", -4, Keys.NONE, new Command.Query(FeedCommands::runCursors));
        addCommand("FEED|READ", -3, Keys.NONE, new Command.Query(FeedCommands::runRead));
        addLocal("FEED|DIVIDE", -4, (_, arguments) -> FeedCommands.runDivide(arguments));

        addCommand("SET", -3, Keys.FIRST, new Command.Write(WriteCommands::runSet), WritePlans::planSet);
        addSetex(ExpiryForm.EX, "SETEX");
        addSetex(ExpiryForm.PX, "PSETEX");
        addCommand("MSET", -3, Keys.PAIRS, new Command.Write(WriteCommands::runMset), WritePlans::planMset);
        addCommand("DEL UNLINK", -2, Keys.ALL, new Command.Write(AtomicDeletion::runDel), WritePlans::planDel);
        addCommand("HSET", -4, Keys.FIRST, new Command.Write(WriteCommands::runHset), WritePlans::planHset);
        addCommand("HMSET", -4, Keys.FIRST, new Command.Write(WriteCommands::runHmset), WritePlans::planHmset);
        addCommand("HDEL", -3, Keys.FIRST, new Command.Write(WriteCommands::runHdel), WritePlans::planHdel);

        addTransaction("SETNX", 3, WritePlans::planSetnx);
        addTransaction("HSETNX", 4, WritePlans::planHsetnx);
        addTransaction("GETSET", 3, WritePlans::planGetset);
        addTransaction("GETDEL", 2, WritePlans::planGetdel);
        addCommand("GETEX", -2, Keys.FIRST, new Command.Write(ExpiryCommands::runGetex), WritePlans::planGetex);
        addTransaction("INCR", 2, CounterPlans::planIncrement);
        addTransaction("INCRBY", 3, CounterPlans::planIncrement);
        addTransaction("DECR", 2, CounterPlans::planDecrement);
        addTransaction("DECRBY", 3, CounterPlans::planDecrement);
        addTransaction("INCRBYFLOAT", 3, CounterPlans::planIncrbyfloat);
        addTransaction("HINCRBY", 4, CounterPlans::planHincrby);
        addTransaction("HINCRBYFLOAT", 4, CounterPlans::planHincrbyfloat);
        addExpiryCommands(ExpiryForm.EX, "EXPIRE", "TTL");
        addExpiryCommands(ExpiryForm.PX, "PEXPIRE", "PTTL");
        addExpiryCommands(ExpiryForm.EXAT, "EXPIREAT", "EXPIRETIME");
        addExpiryCommands(ExpiryForm.PXAT, "PEXPIREAT", "PEXPIRETIME");
        addCommand(
                "PERSIST", 2, Keys.FIRST, new Command.Write(ExpiryCommands::runPersist), ExpiryCommands::planPersist);

        addCommand("EVAL", -3, Keys.NONE, new Command.Write(ScriptRun::runEval));
        addCommand("EVALSHA", -3, Keys.NONE, new Command.Write(ScriptRun::runEvalsha));
        addCommand("SCRIPT|LOAD", 3, Keys.NONE, new Command.Query(ScriptRun::runLoad));
        addLocal("SCRIPT|EXISTS", -3, ScriptRun::runExists);
        addCommand("SESSION|RUN", -5, Keys.NONE, new Command.Run());
        addCommand("SESSION|PREPARE", -5, Keys.NONE, new Command.Run());
        addCommand("SESSION|TIME", 2, Keys.NONE, new Command.Time());
        addCommand("SESSION|EXPORT", 2, Keys.NONE, new Command.Query(SessionCommands::runExport));
        addCommand("SESSION|COMPACT", 2, Keys.NONE, new Command.Query(SessionCommands::runCompact));
        addCommand("SESSION|IMPORT", 3, Keys.NONE, new Command.Import());
        addLocal("SESSION|RESET", 2, SessionCommands::runReset);

        addLocal("AUTH", -2, ConnectionCommands::runAuth);
        addLocal("HELLO", -1, ConnectionCommands::runHello);
        addCommand("PING", -1, Keys.NONE, new Command.Local(ConnectionCommands::runPing), ConnectionCommands::planPing);
        addCommand("ECHO", 2, Keys.NONE, new Command.Local(ConnectionCommands::runPing), ConnectionCommands::planPing);
        addLocal("SELECT", 2, ConnectionCommands::runSelect);
        addLocal("RESET", 1, ConnectionCommands::runReset);
        addLocal("QUIT", -1, ConnectionCommands::runQuit);
        addLocal("MULTI", 1, ConnectionCommands::runMulti);
        addLocal("DISCARD", 1, ConnectionCommands::runDiscard);
        addCommand("EXEC", 1, Keys.NONE, new Command.Exec());
        addCommand("WATCH", -2, Keys.ALL, new Command.Query(Watch::runWatch));
        addCommand(
                "UNWATCH",
                1,
                Keys.NONE,
                new Command.Local(ConnectionCommands::runUnwatch),
                _ -> new Plan(List.of(), _ -> RespValue.Status.OK));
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

        addRefusals("a transaction has only one key", "MSETNX RENAME RENAMENX COPY");
        addRefusals(
                "read the value after WATCH, and write it between MULTI and EXEC", "APPEND SETRANGE SETBIT HGETDEL");
        addRefusals(
                "there are only EVAL, EVALSHA, SCRIPT LOAD and SCRIPT EXISTS",
                "FUNCTION FCALL SCRIPT|FLUSH SCRIPT|KILL");
        addRefusals("only the Java client and the command line set the expiry of a field", "HEXPIRE HSETEX HGETEX");
        addRefusals("keys are spread over many nodes; use SCAN", "DBSIZE RANDOMKEY FLUSHDB FLUSHALL");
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
        addRead(names, arity, keys, new Command.Read(keyLister, (_, results) -> replyBuilder.apply(results)));
    }

    private static void addRead(String names, int arity, Keys keys, Command.Read read) {
        addCommand(names, arity, keys, read, arguments -> ReadPlans.planRead(read, arguments));
    }

    /** Adds a command that is always one transaction. */
    private static void addTransaction(String name, int arity, Function<List<byte[]>, Plan> planner) {
        var command = new Command.Write((execution, arguments) ->
                planner.apply(arguments).runPlan(execution, List.of(), execution::finishWith));
        addCommand(name, arity, Keys.FIRST, command, planner);
    }

    private static void addExpiryCommands(ExpiryForm form, String changeName, String queryName) {
        addCommand(
                changeName,
                -3,
                Keys.FIRST,
                new Command.Write((execution, arguments) -> ExpiryCommands.runExpire(form, execution, arguments)),
                (arguments, time) -> ExpiryCommands.planExpire(form, arguments, time));
        addCommand(
                queryName,
                2,
                Keys.FIRST,
                new Command.Query((execution, arguments) -> ExpiryCommands.runTtl(form, execution, arguments)),
                (arguments, time) -> ReadPlans.planTtl(form, arguments, time));
    }

    private static void addSetex(ExpiryForm form, String name) {
        addCommand(
                name,
                4,
                Keys.FIRST,
                new Command.Write((execution, arguments) -> WriteCommands.runSetex(form, execution, arguments)),
                arguments -> WritePlans.planSetex(form, arguments));
    }

    private static void addLocal(String names, int arity, BiFunction<ClientState, List<byte[]>, RespValue> handler) {
        addCommand(names, arity, Keys.NONE, new Command.Local(handler));
    }

    private static void addCommand(String names, int arity, Keys keys, Command command) {
        addCommand(names, arity, keys, command, (Plan.Factory) null);
    }

    private static void addCommand(
            String names, int arity, Keys keys, Command command, Function<List<byte[]>, Plan> planner) {
        addCommand(names, arity, keys, command, (arguments, _) -> planner.apply(arguments));
    }

    private static void addCommand(
            String names, int arity, Keys keys, Command command, Plan.@Nullable Factory planFactory) {
        Stream.of(names.split(" ", -1))
                .forEach(name -> ENTRIES.put(name, new Entry(name, arity, keys, command, planFactory)));
    }

    private static void addRefusals(String reason, String names) {
        Stream.of(names.split(" ", -1)).forEach(name -> REFUSAL_REASONS.put(name, reason));
    }
}

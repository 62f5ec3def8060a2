package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.token.TokenCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** SESSION TIME and SESSION RUN AT. A call with an earlier time stands for one that a proxy has delayed. */
@Tag("process")
class CallTimeTest {
    @RegisterExtension
    static final SharedCluster CLUSTER = new SharedCluster();

    private RawClient client;
    private RawClient otherSiteClient;

    @BeforeEach
    void connectClients() throws Exception {
        for (String site : List.of("a", "b")) {
            TestClusters.runUntilSuccess(CLUSTER.getPort(site), "SET timed/ready 1", "SESSION TIME");
        }
        client = new RawClient(CLUSTER.getPort("a"));
        otherSiteClient = new RawClient(CLUSTER.getPort("b"));
    }

    @AfterEach
    void closeClients() throws IOException {
        client.close();
        otherSiteClient.close();
    }

    @ParameterizedTest
    @CsvSource({
        "SET timed/1 delayed, SET timed/1 later, GET timed/1, later",
        "SET timed/2 delayed, DEL timed/2, GET timed/2, nil",
        "DEL timed/3, HSET timed/3 field later, HGET timed/3 field, later",
        "MSET timed/4 delayed timed/5 delayed, SET timed/4 later, MGET timed/4 timed/5, '[later, delayed]'",
        "MULTI;DEL timed/6;HSET timed/6 a delayed;EXEC, HSET timed/6 a later, HGET timed/6 a, later"
    })
    void neverOverwritesALaterWrite(String delayed, String later, String read, String expected) throws IOException {
        long timeMicros = readTime() - 100_000;
        String laterToken = getToken(runCall(otherSiteClient, "", "", later));

        String delayedReply = runCall(client, "AT " + timeMicros, "", delayed);

        assertThat(getReplies(delayedReply)).doesNotContain("-");
        assertThat(getReplies(runCall(client, "", laterToken + "." + getToken(delayedReply), read)))
                .isEqualTo(expected);
    }

    @Test
    void appliesARepeatedWriteOnceAcrossSites() throws IOException {
        String options = "AT " + readTime();
        String write = "SET timed/counter 100 EX 1000";
        runCall(client, options, "", write);

        for (int count = 1; count <= 8; count++) {
            assertThat(client.runLine("INCR timed/counter")).isEqualTo(":" + (100 + count));
            assertThat(getReplies(runCall(otherSiteClient, options + " REPEATED", "", write)))
                    .isEqualTo("+OK");
        }
    }

    @Test
    void ordersTheCommandsOfOneCall() throws IOException {
        String commands =
                "SET timed/order 3;SET timed/order 1;INCR timed/order;SET timed/other 2;MGET timed/order timed/other";

        assertThat(getReplies(runCall(client, "AT " + readTime(), "", commands)))
                .isEqualTo("+OK, +OK, :2, +OK, [2, 2]");
    }

    @Test
    void refusesAWriteBelowAVersionInTheCausalPast() throws IOException {
        String options = "AT " + (readTime() - 100_000);
        String token = getToken(runCall(client, "", "", "SET timed/seen later"));

        assertThat(getReplies(runCall(client, options, token, "SET timed/unseen 1;SET timed/seen earlier")))
                .startsWith("+OK, -VERSION_EXPIRED (retryable) not written");
        assertThat(getReplies(runCall(client, "", token, "GET timed/seen"))).isEqualTo("later");
    }

    @Test
    void refusesALateTransactionThatWouldOverwrite() throws IOException {
        client.runLine("SET timed/swap later");

        assertThat(getReplies(runCall(client, "AT " + (readTime() - 20_000_000), "", "GETSET timed/swap delayed")))
                .startsWith("-VERSION_EXPIRED (retryable) not written");
        assertThat(getReplies(runCall(client, "AT " + readTime(), "", "GETSET timed/swap current")))
                .isEqualTo("later");
    }

    /** A distant leader of a contended hash evaluates a transaction about 1 s after its call. */
    @ParameterizedTest
    @CsvSource({"1000000, :1", "2100000, -VERSION_EXPIRED"})
    void allowsWritesFor2SecondsAfterAPreparedTime(long ageMicros, String expected) throws IOException {
        String key = "timed/viewers" + ageMicros;
        String expire = "EXPIRE " + key + " 60";
        String wallOffset = RawClient.getFirstElement(prepareCall("", expire)).split(":", 2)[1];
        long writeMicros = readTime();
        runCall(client, "AT " + writeMicros, "", "HSET " + key + " ana 1");

        String reply = runCall(client, "AT " + (writeMicros - ageMicros) + ":" + wallOffset, "", expire);

        assertThat(getReplies(reply)).startsWith(expected);
    }

    /** Each such call would take two transactions, and so delay the calls behind it beyond their own bounds. */
    @Test
    void refusesTheLateCallsThatWaitBehindAnOverwritingScriptWithoutRunningThem() throws IOException {
        String setScript = "return(redis.call('GETSET',KEYS[1],ARGV[1]))";
        String getScript = "return(redis.call('GET',KEYS[1]))";
        client.runLine("SET timed/queue old");
        client.runCommand("SCRIPT", "LOAD", setScript);
        long timeMicros = readTime();
        String early = "SESSION RUN AT " + (timeMicros - 2_000_000) + "  ";
        String current = "SESSION RUN AT " + (timeMicros + 900_000) + "  ";

        client.sendText(Stream.of(
                        current + "5 EVAL " + setScript + " 1 timed/queue first",
                        early + "5 EVAL " + setScript + " 1 timed/queue late",
                        early + "4 EVAL " + getScript + " 1 timed/queue")
                .map(call -> RawClient.encodeCommand(call.split(" ")))
                .collect(Collectors.joining()));

        assertThat(getReplies(client.readReply())).isEqualTo("old");
        assertThat(getReplies(client.readReply()))
                .startsWith("-VERSION_EXPIRED (retryable) not written, because the script has waited");
        assertThat(getReplies(client.readReply())).isEqualTo("first");
    }

    @ParameterizedTest
    @CsvSource({
        "SET timed/lock 1, DEL timed/lock, SETNX timed/lock delayed",
        "HSET timed/locks a 1, DEL timed/locks, HSETNX timed/locks a delayed"
    })
    void refusesALateWriteOfAnItemThatWasDeletedSince(String write, String delete, String delayed) throws IOException {
        client.runLine(write);
        assertThat(client.runLine(delete)).isEqualTo(":1");

        assertThat(getReplies(runCall(client, "AT " + (readTime() - 20_000_000), "", delayed)))
                .startsWith("-VERSION_EXPIRED (retryable) not written");
        assertThat(client.runLine(delayed)).isEqualTo(":1");
    }

    @Test
    void neverRepeatsATransaction() throws IOException {
        String options = "AT " + readTime();
        runCall(client, options, "", "INCR timed/once");

        assertThat(getReplies(runCall(otherSiteClient, options + " REPEATED", "", "INCR timed/once")))
                .startsWith("-TIMEOUT (retryable, indeterminate)");
        assertThat(client.runLine("INCR timed/once")).isEqualTo(":2");
    }

    @Test
    void neverRepeatsAScriptWithAKey() throws IOException {
        String script = "return(redis.call('GETDEL',KEYS[1]))";
        String readOnlyIfSold = "EVAL if(redis.call('GET',KEYS[1]))then\t" + script + "end\treturn(0) 1 timed/stock";
        client.runLine("SET timed/stock 1");
        String options = "AT " + readTime();
        assertThat(getReplies(runCall(client, options, "", readOnlyIfSold))).isEqualTo("1");

        assertThat(getReplies(runCall(otherSiteClient, options + " REPEATED", "", readOnlyIfSold)))
                .startsWith("-TIMEOUT (retryable, indeterminate)");
        assertThat(getReplies(runCall(otherSiteClient, options + " REPEATED", "", "EVAL return(7) 0")))
                .isEqualTo(":7");
    }

    @ParameterizedTest
    @CsvSource({
        "SET timed/count1 1, DEL timed/count1, :1",
        "HSET timed/count2 a 1, HDEL timed/count2 a, :1",
        "HSET timed/count3 a 1, HSET timed/count3 a 2 b 2, :1",
        "HSET timed/count4 a 1, MULTI;HSET timed/count4 b 1 c 1;HDEL timed/count4 a;EXEC, '[:2, :1]'"
    })
    void countsARepeatedWriteOnlyIfItsFirstAttemptIsAbsent(String setup, String write, String expected)
            throws IOException {
        String token = getToken(runCall(client, "", "", setup));
        assertThat(prepareCall(token, write)).contains(", " + expected + ", ");
        String options = "AT " + readTime() + " REPEATED";

        assertThat(getReplies(runCall(client, options, token, write))).endsWith(expected);
        assertThat(getReplies(runCall(otherSiteClient, options, token, write)))
                .contains("-COUNT_UNKNOWN (permanent, indeterminate)");
    }

    /** The first attempt is a transaction if the hash has an expiry, and its results have old timestamps. */
    @ParameterizedTest
    @CsvSource({"EXPIRE timed/refill1 3600, timed/refill1, -TIMEOUT", "PING, timed/refill2, -COUNT_UNKNOWN"})
    void repeatsARefillOnlyIfAllAttemptsAreBatches(String setup, String key, String expected) throws IOException {
        String token = getToken(runCall(client, "", "", "HSET " + key + " old 1;" + setup));
        String write = "MULTI;HDEL " + key + " old;HSET " + key + " stock 10;EXEC";
        String options = "AT " + RawClient.getFirstElement(prepareCall(token, write));
        assertThat(getReplies(runCall(client, options, token, write))).endsWith("[:1, :1]");
        assertThat(client.runLine("HINCRBY " + key + " stock -1")).isEqualTo(":9");

        assertThat(getReplies(runCall(otherSiteClient, options + " REPEATED", token, write)))
                .contains(expected);
        assertThat(client.runLine("HINCRBY " + key + " stock -1")).isEqualTo(":8");
    }

    @Test
    void returnsATokenThatCoversTheReadsOfADryRun() throws Exception {
        long timeMicros = readTime();
        runCall(client, "AT " + timeMicros, "", "SET timed/claimed 1");
        TestClusters.waitUntil(() -> prepareCall("", "DEL timed/claimed").contains(", :1, "));

        String reply = prepareCall("", "DEL timed/claimed");

        String token = reply.substring(reply.lastIndexOf(' ') + 1, reply.length() - 1);
        assertThat(TokenCodec.inspectText(token).context().getMaxPosition())
                .isGreaterThanOrEqualTo(reply.contains(", :1, ") ? timeMicros : 0);
    }

    @Test
    void writesNothingInADryRun() throws IOException {
        String token = getToken(runCall(client, "", "", "HSET timed/dry a 1"));

        for (String write : List.of("INCR timed/dry", "SET timed/dry 1", "MULTI;DEL timed/dry;INCR timed/dry;EXEC")) {
            assertThat(prepareCall(token, write)).matches("\\[\\d+:-?\\d+, nil, nil]");
        }
        assertThat(prepareCall(token, "DEL timed/dry")).contains(", :1, ");

        assertThat(getReplies(runCall(client, "", token, "MULTI;GET timed/dry;HGET timed/dry a;EXEC")))
                .endsWith("[nil, 1]");
    }

    /** The expiry has passed by the call's wall offset, and not by that of the nodes. */
    @Test
    void appliesARepeatedWriteWithAUnixTimeOnce() throws Exception {
        for (int index = 0; index < 8; index++) {
            String key = "timed/unix" + index;
            long timeMicros = readTime();
            String write = "SET " + key + " 10 PXAT " + (timeMicros / 1000 + 3_600_000);
            String options = "AT " + timeMicros + ":-7200000000";
            runCall(client, options, "", write);
            assertThat(client.runLine("INCR " + key)).isEqualTo(":1");

            assertThat(getReplies(runCall(otherSiteClient, options + " REPEATED", "", write)))
                    .isEqualTo("+OK");
            assertThat(getReplies(runCall(otherSiteClient, "AT " + timeMicros + " REPEATED", "", write)))
                    .startsWith("-TIMEOUT (retryable, indeterminate) EXAT and PXAT");
            assertThat(client.runLine("INCR " + key)).isEqualTo(":2");
        }
    }

    @Test
    void refusesALateRepetitionOfAFieldThatATransactionHasWritten() throws IOException {
        long timeMicros = readTime() - 10_000_000;
        runCall(client, "AT " + (timeMicros - 1), "", "HSET timed/late count 1");
        runCall(client, "", "", "HSET timed/late other 1;EXPIRE timed/late 3600");
        assertThat(client.runLine("HINCRBY timed/late count 10")).isEqualTo(":11");

        assertThat(getReplies(runCall(client, "AT " + timeMicros + " REPEATED", "", "HMSET timed/late count 0")))
                .startsWith("-VERSION_EXPIRED (retryable, indeterminate)");
        assertThat(client.runLine("HINCRBY timed/late count 1")).isEqualTo(":12");
    }

    @Test
    void refusesAnInvalidCall() throws IOException {
        long timeMicros = readTime();
        String token = getToken(runCall(client, "", "", "PING"));

        assertThat(runCall(client, "AT " + (timeMicros - 26_000_000), "", "PING"))
                .startsWith("-VERSION_EXPIRED");
        assertThat(runCall(client, "AT " + Long.MIN_VALUE, "", "PING")).startsWith("-VERSION_EXPIRED");
        assertThat(runCall(client, "AT " + Long.MAX_VALUE, "", "PING")).startsWith("-VERSION_AHEAD");
        assertThat(runCall(client, "AT " + timeMicros + ":", "", "PING")).contains("wall offset");
        assertThat(runCall(client, "AT " + timeMicros + ":" + Long.MAX_VALUE, "", "PING"))
                .contains("wall offset");
        assertThat(prepareCall("", "DEL a;DEL b")).contains("only one command");
        assertThat(runCall(client, "AT now", "", "PING")).contains("is not an integer");
        assertThat(runCall(client, "AT " + timeMicros + " REPEATED", "", "GET a;SET b 1"))
                .contains("only one command");
        assertThat(client.runLine("SESSION RUN AT " + timeMicros + " REPEATED")).contains("expected SESSION RUN");
        assertThat(runCall(client, "", token + ".", "PING")).startsWith("-TOKEN_INVALID");
        assertThat(runCall(client, "", (token + ".").repeat(256) + token, "PING"))
                .contains("at most 256 tokens");
    }

    private long readTime() throws IOException {
        return Long.parseLong(client.runLine("SESSION TIME").substring(1));
    }

    private String prepareCall(String token, String commands) throws IOException {
        return sendCall(client, "SESSION PREPARE", token, commands);
    }

    private static String runCall(RawClient connection, String options, String token, String commands)
            throws IOException {
        return sendCall(connection, ("SESSION RUN " + options).strip(), token, commands);
    }

    /** {@code commands} are separated by semicolons. */
    private static String sendCall(RawClient connection, String prefix, String token, String commands)
            throws IOException {
        var arguments = new ArrayList<>(List.of(prefix.split(" ", -1)));
        arguments.add(token);
        for (String command : commands.split(";", -1)) {
            List<String> words = List.of(command.split(" ", -1));
            arguments.add(Integer.toString(words.size()));
            arguments.addAll(words);
        }
        return connection.runCommand(arguments.toArray(String[]::new));
    }

    private static String getToken(String reply) {
        return RawClient.getFirstElement(reply);
    }

    private static String getReplies(String reply) {
        assertThat(reply).startsWith("[");
        return reply.substring(reply.indexOf(", [") + 3, reply.length() - 2);
    }
}

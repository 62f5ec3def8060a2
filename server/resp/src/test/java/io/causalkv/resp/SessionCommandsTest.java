package io.causalkv.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Limits;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** SESSION, and the commands that follow a refused one. Two spaces in a pipeline are an empty argument. */
@Tag("process")
class SessionCommandsTest {
    @RegisterExtension
    static final SharedCluster CLUSTER = new SharedCluster();

    private RawClient client;

    @BeforeEach
    void openClient() throws IOException {
        client = new RawClient(CLUSTER.getPort("a"));
    }

    @AfterEach
    void closeClient() throws IOException {
        client.close();
    }

    @Test
    void runsCommandsInOrderAndCarriesThemToAnotherSite() throws IOException {
        String reply = client.runLine("SESSION RUN  3 SET run 1 4 HSET run f 2 2 HGETALL run 1 PING");
        assertThat(reply).endsWith(", [+OK, :1, [f, 2], +PONG]]");
        try (var other = new RawClient(CLUSTER.getPort("d"))) {
            assertThat(other.runLine("SESSION RUN " + RawClient.getFirstElement(reply) + " 3 HGET run f 2 GET run"))
                    .endsWith(", [2, 1]]");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "3 SET carts@mars/x 1",
                "3 INCRBY x x",
                "1 GET",
                "1 EXEC",
                "1 QUIT",
                "2 SESSION RESET",
                "2 SESSION EXPORT",
                "5 SESSION RUN  1 PING"
            })
    void stopsARunAtTheFirstFailureAndStillReturnsTheToken(String failing) throws IOException {
        String value = Long.toString(System.nanoTime());
        String reply = client.runLine("SESSION RUN  3 SET before " + value + " " + failing + " 3 SET after 1");

        assertThat(reply).contains(", [+OK, -").doesNotEndWith("+OK]]");
        assertThat(client.runLine("SESSION RUN " + RawClient.getFirstElement(reply) + " 3 MGET before after"))
                .endsWith(", [[" + value + ", nil]]]");
    }

    @ParameterizedTest
    @CsvSource({
        "abc 3 SET malformed 1,-TOKEN_INVALID",
        "' 3 SET malformed 1 3 GET x',-ERR count=3 of command 2",
        "' 3 SET malformed 1 0',-ERR count=0",
        "' 3 SET malformed 1 -1 PING',-ERR count=-1",
        "' 3 SET malformed 1 GET x',-ERR expected SESSION RUN",
        "'',-ERR wrong number"
    })
    void runsNothingOfAMalformedRun(String arguments, String expected) throws IOException {
        assertThat(client.runLine("SESSION RUN " + arguments)).startsWith(expected);
        assertAbsent("malformed");
    }

    @Test
    void runsThousandsOfCommandsInOneCall() throws IOException {
        assertThat(client.runLine("SESSION RUN " + " 2 GET x@a/absent".repeat(20_000)))
                .endsWith(", [nil" + ", nil".repeat(19_999) + "]]");
    }

    @Test
    void keepsARunApartFromTheConnectionsSession() throws IOException {
        List<String> replies = client.runPipeline(List.of(
                "SESSION RESET",
                "SESSION EXPORT",
                "SESSION RUN  3 SET apart 1",
                "SESSION EXPORT",
                "SET apart 2",
                "SESSION RUN  1 PING",
                "SESSION IMPORT abc",
                "SESSION RUN  3 SET apart 3"));
        String emptyToken = replies.get(1);
        assertThat(replies.get(3)).isEqualTo(emptyToken);
        assertThat(replies.get(5)).isEqualTo("[" + emptyToken + ", [+PONG]]");
        assertThat(replies.get(7)).endsWith(", [+OK]]");
    }

    static List<String> listFailingImports() {
        return List.of(" abc", "", " a b", " " + "x".repeat(Limits.MAX_VALUE_BYTES + 1));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listFailingImports")
    void refusesCommandsBehindAFailedImport(String arguments) throws IOException {
        String token = client.runLine("SESSION EXPORT");
        for (String remedy : List.of("SESSION RESET", "RESET", "SESSION IMPORT " + token)) {
            assertThat(client.runLine("SESSION IMPORT" + arguments)).startsWith("-");
            assertThat(client.runPipeline(List.of("SET orphan 1", "GET a", "GET b", "HGETALL h", "SESSION EXPORT")))
                    .allMatch(reply -> reply.startsWith("-TOKEN_INVALID (permanent) not run"));
            assertThat(client.runPipeline(List.of("PING", remedy))).allMatch(reply -> reply.startsWith("+"));
            assertThat(client.runLine("GET orphan")).isEqualTo("nil");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"EXEC", "DISCARD", "RESET"})
    void writesNothingBehindARefusedMultiHoweverLateItArrives(String end) throws IOException {
        assertThat(client.runLine("MULTI extra")).startsWith("-ERR");
        assertThat(client.runLine("SET queued 1")).isEqualTo("+QUEUED");
        assertThat(client.runLine("SESSION RUN  3 SET queued 1"))
                .startsWith("-ERR")
                .contains("not supported");
        client.runLine(end);
        assertThat(client.runLine("SET unqueued 1")).isEqualTo("+OK");
        assertAbsent("queued");
    }

    /** Also reads in a session of its own, which is shown the newest versions of all others. */
    private void assertAbsent(String key) throws IOException {
        assertThat(client.runPipeline(List.of("GET " + key, "SESSION RESET", "GET " + key)))
                .containsExactly("nil", "+OK", "nil");
    }
}

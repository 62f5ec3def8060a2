package io.causalkv.checker;

import static io.causalkv.checker.ViolationType.LOST_UPDATE;
import static io.causalkv.checker.ViolationType.NOT_LINEARIZABLE;
import static io.causalkv.checker.ViolationType.STALE_READ;
import static io.causalkv.checker.ViolationType.STALE_TRANSACTION;
import static io.causalkv.checker.ViolationType.THIN_AIR_READ;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.checker.format.JsonLinesReader;
import io.causalkv.checker.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The keys x and y are preloaded. An access is KEY:TIMESTAMP:REVISION, or only KEY without a version. */
class TransactionCheckerTest {
    @TempDir
    Path directory;

    @Test
    void acceptsAChainOfIncrements() throws IOException {
        assertThat(checkLines(
                        formatTransaction(10, 30, "x:1:0", "x:1:20"),
                        formatTransaction(10, 30, "x:1:20", "x:1:21"),
                        formatTransaction(40, 50, "x:1:21", ""),
                        formatSnapshot("x:1:0")))
                .isEmpty();
    }

    @Test
    void findsALostIncrement() throws IOException {
        assertThat(checkLines(
                        formatTransaction(10, 30, "x:1:0", "x:1:20"), formatTransaction(11, 30, "x:1:0", "x:1:21")))
                .containsExactly(LOST_UPDATE, NOT_LINEARIZABLE);
    }

    @Test
    void findsASecondWinnerUnlessTheFirstHasExpired() throws IOException {
        String first = formatTransaction(10, 30, "order", "order:2:20");
        String second = formatTransaction(11, 30, "order", "order:2:21");
        assertThat(checkLines(first, second)).contains(LOST_UPDATE);
        assertThat(checkLines(first.replace("'outcome'", "'ttl_us':5,'outcome'"), second))
                .isEmpty();
    }

    @Test
    void findsAPartialBatch() throws IOException {
        String transaction = formatTransaction(10, 30, "", "x:1:20 y:1:20");
        assertThat(checkLines(transaction, formatSnapshot("x:1:20 y:1:20"))).isEmpty();
        assertThat(checkLines(transaction, formatSnapshot("x:1:20 y:1:0"))).containsExactly(STALE_READ);
    }

    @Test
    void findsAMissedPutUnlessItIsConcurrent() throws IOException {
        String put =
                "{'type':'put','session':'p','start_us':5,'end_us':15,'key':'x','timestamp':6,'version_id':0,'outcome':'ok'}";
        assertThat(checkLines(put, formatTransaction(16, 30, "x:1:0", "x:1:20")))
                .containsExactly(STALE_TRANSACTION);
        assertThat(checkLines(put, formatTransaction(16, 30, "x", ""))).contains(STALE_TRANSACTION);
        assertThat(checkLines(
                        put,
                        formatTransaction(10, 30, "x:1:0", "x:1:20"),
                        formatSnapshot("x:1:20"),
                        formatSnapshot("x:6:0")))
                .isEmpty();
    }

    @Test
    void checksTheCausalOrderOfAKeyWhoseResultAConcurrentPutHasSuperseded() throws IOException {
        String put =
                "{'type':'put','session':'p','start_us':5,'end_us':15,'key':'x','timestamp':6,'version_id':0,'outcome':'ok'}";
        String earlier = formatTransaction(7, 9, "y:1:0", "y:1:8");
        String transaction = formatTransaction(10, 30, "x:1:0 y:1:8", "x:1:20");

        assertThat(checkLines(put, earlier, transaction, formatSnapshot("x:1:20"), formatSnapshot("x:6:0")))
                .isEmpty();
        assertThat(checkLines(put, earlier, transaction, formatSnapshot("x:6:0"), formatSnapshot("x:1:20")))
                .containsExactly(STALE_READ);
        assertThat(checkLines(put, earlier, transaction, formatSnapshot("x:1:20 y:1:0")))
                .containsExactly(STALE_READ);
    }

    /** The concurrent put lowers the row of the result from 20 to 6. */
    @Test
    void findsAWriteBelowASupersededResultInItsPast() throws IOException {
        String concurrentPut =
                "{'type':'put','session':'p','start_us':5,'end_us':15,'key':'x','timestamp':6,'version_id':0,'outcome':'ok'}";
        String transaction = formatTransaction(10, 30, "x:1:0", "x:1:20");
        String read = formatSnapshot("x:1:20");
        String laterPut = "{'type':'put','session':'reader','start_us':95,'end_us':99,'key':'y','timestamp':10,"
                + "'version_id':0,'outcome':'ok'}";

        assertThat(checkLines(transaction, read, laterPut)).containsExactly(ViolationType.VERSION_ORDER);
        assertThat(checkLines(concurrentPut, transaction, read, laterPut)).containsExactly(ViolationType.VERSION_ORDER);
        assertThat(checkLines(concurrentPut.replace("'ok'", "'rejected'"), transaction, read, laterPut))
                .containsExactly(ViolationType.VERSION_ORDER);
        assertThat(checkLines(concurrentPut, transaction, read, laterPut.replace("'timestamp':10", "'timestamp':21")))
                .isEmpty();
    }

    /** A known gap: journal/loosened-checks.md. The put is acknowledged before the transaction starts, which does not read its key. */
    @Test
    void isExpectedToFailToFindABlindWriteBelowAnAcknowledgedPut() throws IOException {
        String put = "{'type':'put','session':'x:1:2010','start_us':5,'end_us':8,'key':'x','timestamp':6,"
                + "'version_id':0,'outcome':'ok'}";

        assertThat(checkLines(put, formatTransaction(10, 30, "", "x:1:20"))).isEmpty();
    }

    @Test
    void findsAResultBelowAFailedPutOfItsSession() throws IOException {
        String put = "{'type':'put','session':'x:1:0x:T:2010','start_us':5,'end_us':8,'key':'x','timestamp':6,"
                + "'version_id':-1,'outcome':'indeterminate'}";
        String transaction = formatTransaction(10, 30, "x:1:0", "x:T:20");
        String read = formatSnapshot("x:6:0").replace("'version_id':0", "'version_id':-1");

        assertThat(checkLines(put.replace("T", "1"), transaction.replace("T", "1"), read))
                .containsExactly(ViolationType.VERSION_ORDER);
        assertThat(checkLines(put.replace("T", "6"), transaction.replace("T", "6"), formatSnapshot("x:6:20")))
                .isEmpty();
    }

    @Test
    void findsAWriteSkew() throws IOException {
        assertThat(checkLines(
                        formatTransaction(10, 30, "x:1:0", "y:1:20"), formatTransaction(11, 30, "y:1:0", "x:1:21")))
                .containsExactly(NOT_LINEARIZABLE);
    }

    @Test
    void attributesOneVersionToAnIndeterminateTransaction() throws IOException {
        String indeterminate = formatTransaction(10, 30, "", "x").replace("'ok'", "'indeterminate'");
        assertThat(checkLines(indeterminate, formatSnapshot("x:1:20"))).isEmpty();
        assertThat(checkLines(indeterminate, formatSnapshot("x:1:20"), formatSnapshot("x:1:21")))
                .containsExactly(THIN_AIR_READ);
        assertThat(checkLines(indeterminate.replace("indeterminate", "rejected"), formatSnapshot("x:1:20")))
                .containsExactly(THIN_AIR_READ);
    }

    private Set<ViolationType> checkLines(String... lines) throws IOException {
        String text = "{'type':'header','format_version':2}\n"
                + "{'type':'preload','key':'x','timestamp':1,'version_id':0}\n"
                + "{'type':'preload','key':'y','timestamp':1,'version_id':0}\n"
                + String.join("\n", lines);
        try (var history = new History()) {
            JsonLinesReader.readHistory(
                    Files.writeString(directory.resolve("history"), text.replace('\'', '"')), history);
            return HistoryChecker.checkHistory(history).violationCounts().keySet();
        }
    }

    private static String formatTransaction(int startMicros, int endMicros, String reads, String writes) {
        return "{'type':'transaction','session':'" + reads + writes + startMicros + "','start_us':" + startMicros
                + ",'end_us':" + endMicros + ",'outcome':'ok','reads':" + formatAccesses(reads, true) + ",'writes':"
                + formatAccesses(writes, false) + "}";
    }

    private static String formatSnapshot(String reads) {
        return "{'type':'snapshot','session':'reader','start_us':90,'end_us':90,'reads':" + formatAccesses(reads, true)
                + "}";
    }

    private static String formatAccesses(String accesses, boolean isRead) {
        return Stream.of(accesses.split(" ", -1))
                .filter(access -> !access.isEmpty())
                .map(access -> access.split(":", -1))
                .map(fields -> "{'key':'" + fields[0] + "',"
                        + (fields.length == 1
                                ? ""
                                : "'version_id':0,'timestamp':" + fields[1] + ",'revision':" + fields[2] + ",")
                        + (!isRead ? "'type':'put'}" : fields.length == 1 ? "'result':'absent'}" : "'result':'value'}"))
                .collect(Collectors.joining(",", "[", "]"));
    }
}

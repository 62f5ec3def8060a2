package io.causalkv.resp;

import io.causalkv.client.engine.SessionState;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.PartitionHeader;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Scans pages of one partition without its reserved rows and expired fields.
 *
 * <p>At feature level 5, the header is read in parallel with the first page. If there is or was one, that page is read again after it: a later
 * header may have been removed together with the fields that it cleared.
 */
final class FieldScanner {
    private final Execution execution;
    private @Nullable PartitionHeader header;

    FieldScanner(Execution execution) {
        this.execution = execution;
    }

    /** Returns the expiry of the hash, once a page has had a field. */
    long getExpiry() {
        return Objects.requireNonNullElse(header, PartitionHeader.NONE).expiry();
    }

    /** As {@link io.causalkv.client.engine.ClientEngine#scanRange}. A failure ends the command. */
    void scanPage(KeyRange range, int limit, Consumer<ScanPage> continuation) {
        Consumer<ScanPage> onPage = page -> continuation.accept(filterPage(page));
        if (header == null && FieldReader.mustApplyHeader(execution, range.start())) {
            var first = new FirstPage(onPage, () -> scanPage(range, limit, continuation));
            first.readHeader(range.start());
            onPage = first::handlePage;
        }
        execution.getEngine().scanRange(execution.getSession(), range, limit, execution.handleWith(onPage));
    }

    private ScanPage filterPage(ScanPage page) {
        PartitionHeader known = Objects.requireNonNullElse(header, PartitionHeader.NONE);
        return new ScanPage(
                page.items().stream()
                        .filter(item -> !PartitionHeader.isReservedKey(item.key())
                                && !known.clearsItem(item.key(), Objects.requireNonNull(item.version())))
                        .toList(),
                page.remainingRange());
    }

    /** Joins the first page with the header. A page without fields does not wait for it. */
    private final class FirstPage {
        private final Consumer<ScanPage> onPage;
        private final Runnable repeatScan;

        /** The read may outlast the command, and so must not change the command's session. */
        private final SessionState reader = execution.getSession().copyState();

        private @Nullable ScanPage page;
        private @Nullable Consumer<ScanPage> headerStep;

        FirstPage(Consumer<ScanPage> onPage, Runnable repeatScan) {
            this.onPage = onPage;
            this.repeatScan = repeatScan;
        }

        void readHeader(Key key) {
            execution
                    .getEngine()
                    .getValue(
                            reader,
                            PartitionHeader.createHeaderKey(key),
                            execution.handleWith(
                                    row -> joinResults(row.version() == null ? onPage : _ -> readReservedRows(key)),
                                    failure -> joinResults(_ -> execution.finishWithFailure(failure))));
        }

        void handlePage(ScanPage received) {
            if (received.items().stream().noneMatch(item -> PartitionHeader.isFieldKey(item.key()))) {
                onPage.accept(received);
            } else {
                page = received;
                joinResults(headerStep);
            }
        }

        private void joinResults(@Nullable Consumer<ScanPage> step) {
            headerStep = step;
            if (page != null && step != null) {
                step.accept(page);
            }
        }

        private void readReservedRows(Key key) {
            execution
                    .getEngine()
                    .getValues(
                            execution.getSession(),
                            List.of(PartitionHeader.createHeaderKey(key), PartitionHeader.createTimerKey(key)),
                            execution.handleWith(rows -> {
                                var tracker = new HeaderTracker();
                                tracker.extractReservedRows(rows);
                                header = tracker.getHeader();
                                repeatScan.run();
                            }));
        }
    }
}

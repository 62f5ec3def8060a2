package io.causalkv.client.engine;

import io.causalkv.client.model.Failure;
import io.causalkv.client.model.ReadResult;
import io.causalkv.client.model.ScanPage;
import io.causalkv.core.ErrorCode;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** Reads one page of a range for a session. */
final class ScanOperation extends Operation {
    private final SessionState session;
    private final Context context;
    private final KeyRange range;
    private final int limit;
    private final Request.ScanMode mode;
    private final Callback<ScanPage> callback;

    ScanOperation(
            Dispatcher dispatcher,
            SessionState session,
            KeyRange range,
            int limit,
            Request.ScanMode mode,
            Callback<ScanPage> callback) {
        super(dispatcher, range.start());
        this.session = session;
        this.context = session.getContext();
        this.range = range;
        this.limit = limit;
        this.mode = mode;
        this.callback = callback;
    }

    @Override
    Request createRequest(long id, boolean lastResort, long nowMicros) {
        return new Request.Scan(
                id, range, limit, context, lastResort, session.isStable(), Request.Scan.SINGLE_PAGE, mode);
    }

    @Override
    long getGracePeriodMicros() {
        return mode == Request.ScanMode.FIRST_FIELD ? RangeRead.SNAPSHOT_GRACE_PERIOD_MICROS : 0;
    }

    @Override
    @Nullable
    String findLevel5Feature() {
        return range.isDescending() ? "a descending scan" : null;
    }

    @Override
    Context getReadContext() {
        return context;
    }

    @Override
    SessionState getSession() {
        return session;
    }

    @Override
    void completeOperation(Reply reply) {
        var page = (Reply.Page) reply;
        session.applyRead(context, page.context(), page.inherited());
        callback.handleSuccess(convertPage(dispatcher, range, page));
    }

    /** Returns the items of {@code page}, and records their size for the choice of the next request's connection. */
    static ScanPage convertPage(Dispatcher dispatcher, KeyRange range, Reply.Page page) {
        Key key = range.start();
        var items = new ArrayList<ReadResult>(page.items().size());
        int byteCount = 0;
        for (Reply.Item item : page.items()) {
            items.add(new ReadResult(key.withSortKey(item.sortKey()), item.version(), item.value(), item.expiry()));
            byteCount += item.value().length;
        }
        dispatcher.recordValueSize(key.getLocator(), byteCount);
        byte[] nextSortKey = page.nextSortKey();
        return new ScanPage(items, nextSortKey == null ? null : range.resumeAt(key.withSortKey(nextSortKey)));
    }

    @Override
    void reportFailure(ErrorCode code, String message) {
        callback.handleFailure(new Failure(code, message));
    }
}

package io.causalkv.checker;

import io.causalkv.checker.history.RowType;
import io.causalkv.checker.history.Rows;

/** The dimensions of a history, which size the checker's arrays. */
final class HistorySize {
    int keyCount;
    int sessionCount;
    int sessionRowCount;
    int exportCount;
    long operationCount;
    long replicaItemCount;

    HistorySize(Rows rows) {
        rows.forEachRow(row -> {
            RowType type = rows.getType(row);
            keyCount = Math.max(keyCount, rows.getKey(row) + 1);
            if (type.hasSession()) {
                sessionCount = Math.max(sessionCount, rows.getSession(row) + 1);
                sessionRowCount++;
            }
            if ((type.isWrite() || type.isRead()) && !rows.isContinued(row)) {
                operationCount++;
            } else if (type == RowType.EXPORT) {
                exportCount++;
            } else if (type.isReplicaItem()) {
                replicaItemCount++;
            }
        });
    }
}

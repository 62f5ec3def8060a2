package io.causalkv.protocol.transaction;

import io.causalkv.protocol.consensus.ConsensusService;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.outage.ContextCompactor;
import io.causalkv.protocol.read.ReadAdmission;
import io.causalkv.protocol.write.WriteService;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The parts of a node that transactions use.
 *
 * @param heapBytes the size of the requests in progress, and of the rows that are loaded for them
 * @param replyBytes the size of the large results that await their round
 */
record TransactionEnvironment(
        LocalNode node,
        ConsensusService consensus,
        ReadAdmission readAdmission,
        WriteService writes,
        ContextCompactor compactor,
        AtomicLong heapBytes,
        AtomicLong replyBytes,
        Map<TransactionCounter, Long> counts) {
    void incrementCounter(TransactionCounter counter) {
        counts.merge(counter, 1L, Long::sum);
    }
}

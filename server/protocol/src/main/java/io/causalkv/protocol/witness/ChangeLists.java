package io.causalkv.protocol.witness;

import io.causalkv.protocol.frontier.FrontierTracker;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.protocol.node.LocalNode;
import io.causalkv.protocol.node.PeerMonitor;

/** Routes events to this node's three roles: recorder of its own shards, witness of others, and returning replica. */
public final class ChangeLists {
    private static final int REQUEST_INTERVAL_TICKS = 6;
    private static final int EXPIRY_INTERVAL_TICKS = 24;
    /** For how many failure timeouts after it has caught up a node counts as having just returned. */
    private static final int RETURN_TIMEOUTS = 4;

    private final LocalNode node;
    private final FrontierTracker tracker;
    private final ChangeRecorder recorder;
    private final ChangeListHolder witness;
    private final ChangeFetcher fetcher;
    private long tickCount;
    private long lastLagMicros;

    public ChangeLists(LocalNode node, PeerMonitor peers, FrontierTracker tracker) {
        this.node = node;
        this.tracker = tracker;
        recorder = new ChangeRecorder(node);
        witness = new ChangeListHolder(node);
        fetcher = new ChangeFetcher(node, peers);
    }

    /** Must run before writes settle under a frontier that has left a node out. */
    public void followReportingNodes() {
        recorder.setReportingNodes(tracker.getReportingNodes());
    }

    /** Must precede the tick's report. */
    public void handleTick() {
        tickCount++;
        lastLagMicros = tracker.isCurrent() ? lastLagMicros : node.getMonotonicMicros();
        recorder.sendChanges();
        if (tickCount % REQUEST_INTERVAL_TICKS == 0 && tracker.isConnected()) {
            fetcher.requestLists(
                    tracker.getReportingNodes(),
                    node.getMonotonicMicros() - lastLagMicros < RETURN_TIMEOUTS * node.getTimeoutMicros());
        }
        if (tickCount % EXPIRY_INTERVAL_TICKS == 0 && tracker.isConnected()) {
            witness.removeEndedLists(tracker.getReportingNodes());
        }
    }

    public void handleList(int senderId, PeerMessage.ChangeList list) {
        if (node.state().findReplica(list.shardId()) == null) {
            witness.handlePart(senderId, list);
        } else {
            fetcher.handleList(list);
        }
    }

    public void handleRequest(int senderId, PeerMessage.ChangeListRequest request) {
        recorder.handleRequest(senderId, request);
        witness.handleRequest(senderId, request);
    }
}

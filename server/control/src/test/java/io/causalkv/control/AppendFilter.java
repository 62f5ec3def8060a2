package io.causalkv.control;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;

/** Until it is closed, ends one node's Raft log before the first configuration entry that matches a predicate. */
final class AppendFilter implements AutoCloseable {
    private static final Map<Long, AppendFilter> FILTERS_BY_CLUSTER_ID = new ConcurrentHashMap<>();

    static {
        CodeInjectionForTesting.put("RaftServerImpl.appendEntries", (receiverId, _, arguments) -> {
            var request = (AppendEntriesRequestProto) arguments[arguments.length - 1];
            AppendFilter filter = FILTERS_BY_CLUSTER_ID.get(
                    ProtoUtils.toRaftGroupId(request.getServerRequest().getRaftGroupId())
                            .getUuid()
                            .getLeastSignificantBits());
            if (filter != null && filter.nodeId == Integer.parseInt(receiverId.toString())) {
                request.getEntriesList().forEach(filter::checkEntry);
            }
            return true;
        });
    }

    private final long clusterId;
    private final int nodeId;
    private final Predicate<RaftConfigurationProto> isRefused;
    private volatile boolean refused;

    AppendFilter(long clusterId, int nodeId, Predicate<RaftConfigurationProto> isRefused) {
        this.clusterId = clusterId;
        this.nodeId = nodeId;
        this.isRefused = isRefused;
        FILTERS_BY_CLUSTER_ID.put(clusterId, this);
    }

    boolean hasRefusedEntry() {
        return refused;
    }

    @Override
    public void close() {
        FILTERS_BY_CLUSTER_ID.remove(clusterId);
    }

    private void checkEntry(LogEntryProto entry) {
        if (entry.hasConfigurationEntry() && isRefused.test(entry.getConfigurationEntry())) {
            refused = true;
            throw new IllegalStateException("the test refuses the entry with index=" + entry.getIndex());
        }
    }
}

package io.causalkv.control;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.apache.ratis.util.ProtoUtils;

/** Until it is closed, makes the followers that {@code isReceiver} selects refuse some configuration entries. */
final class AppendFilter implements AutoCloseable {
    private static final Map<Long, AppendFilter> FILTERS_BY_CLUSTER_ID = new ConcurrentHashMap<>();

    static {
        CodeInjectionForTesting.put("RaftServerImpl.appendEntries", (receiverId, _, arguments) -> {
            var request = (AppendEntriesRequestProto) arguments[arguments.length - 1];
            AppendFilter filter = FILTERS_BY_CLUSTER_ID.get(
                    ProtoUtils.toRaftGroupId(request.getServerRequest().getRaftGroupId())
                            .getUuid()
                            .getLeastSignificantBits());
            if (filter != null && filter.isReceiver.test(Integer.parseInt(receiverId.toString()))) {
                request.getEntriesList().forEach(filter::checkEntry);
            }
            return true;
        });
    }

    private final long clusterId;
    private final IntPredicate isReceiver;
    private final Predicate<RaftConfigurationProto> isRefused;
    private volatile boolean refused;

    AppendFilter(long clusterId, IntPredicate isReceiver, Predicate<RaftConfigurationProto> isRefused) {
        this.clusterId = clusterId;
        this.isReceiver = isReceiver;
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

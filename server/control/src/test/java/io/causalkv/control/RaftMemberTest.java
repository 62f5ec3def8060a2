package io.causalkv.control;

import static io.causalkv.control.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class RaftMemberTest {
    /** Ratis reports such a leader as ready until it shuts down, and a commit can deadlock with the shutdown. */
    @Test
    void stopsLeadingAsSoonAsItHasRemovedItself(@TempDir Path directory) throws IOException {
        Map<Integer, RaftMember> members = new ConcurrentHashMap<>();
        try (var cluster = new InProcessCluster(directory, null)) {
            List<Node> founders = cluster.control.fetchNewestMap().getNodes();
            for (Node founder : founders) {
                cluster.stopNode(founder.id());
                cluster.startNode(founder.id(), node -> {
                    var member = new RaftMember(node, cluster.getControlDirectory(founder.id()), 0, founders);
                    members.put(founder.id(), member);
                    return member;
                });
            }

            // An election may interrupt the removal, which the next leader then repeats for itself.
            RaftMember removed = await().atMost(TIMEOUT)
                    .pollInSameThread()
                    .ignoreException(IOException.class)
                    .until(() -> removeLeader(members), Optional::isPresent)
                    .orElseThrow();

            assertThat(removed.isLeader()).isFalse();
        }
    }

    private static Optional<RaftMember> removeLeader(Map<Integer, RaftMember> members) throws IOException {
        for (Map.Entry<Integer, RaftMember> entry : members.entrySet()) {
            if (entry.getValue().isLeader()) {
                entry.getValue().commitVoters(NodeSet.of(0, 1, 2).subtract(NodeSet.of(entry.getKey())), List.of());
                return Optional.of(entry.getValue());
            }
        }
        return Optional.empty();
    }
}

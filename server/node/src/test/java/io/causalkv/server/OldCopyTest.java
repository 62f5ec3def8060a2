package io.causalkv.server;

import static io.causalkv.server.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.client.CausalKvClient;
import io.causalkv.core.Key;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.MergeReply;
import io.causalkv.protocol.message.MergeRequest;
import io.causalkv.protocol.model.Watermarks;
import io.causalkv.protocol.node.ConflictingDiskException;
import io.causalkv.server.admin.NodeSource;
import io.causalkv.server.config.HostStateConfig;
import io.causalkv.storage.io.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node 0 returns from an image of its volume and state directory that precedes the move of its shard. */
@Tag("process")
class OldCopyTest {
    @TempDir
    Path directory;

    private TestCluster cluster;
    private ClusterMap lastMap;

    @BeforeEach
    void moveShardAfterImage() throws Exception {
        cluster = TestCluster.startCluster(
                directory,
                config -> config.withHostState(
                        new HostStateConfig(directory.resolve("started" + config.nodeId()), true, false)));
        try (CausalKvClient client = cluster.createClientBuilder(0).connect()) {
            client.openSession().putText(Key.of("k", "p"), "value");
        }
        cluster.waitUntilConverged(1);
        cluster.stopNode(0);
        copyNodeDirectories(UnaryOperator.identity(), OldCopyTest::getImagePath);
        cluster.startNode(0);
        cluster.waitUntilAvailable();

        lastMap = cluster.getMap();
        installMembers(
                List.of(new Member(0, Member.Role.LEAVING, 0, 1), Member.createFounder(1), Member.createFounder(2)));
        waitUntil("all members have sealed the stream", () -> isSealedAt(0) && isSealedAt(1) && isSealedAt(2));
        installMembers(List.of(Member.createFounder(1), Member.createFounder(2)));
        cluster.stopNode(0);
        copyNodeDirectories(OldCopyTest::getImagePath, UnaryOperator.identity());
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void deletesTheCopyIfAPresentMemberIsIntact() throws Exception {
        cluster.stopNode(1);

        NodeServer restored = cluster.startNode(0);
        restored.installMap(lastMap);

        waitUntil("the node has the map", () -> restored.getMap().getEpoch() == lastMap.getEpoch());
    }

    @Test
    void keepsTheCopyIfThePresentMembersHaveLostTheirs() throws Exception {
        cluster.stopNode(1);
        cluster.stopNode(2);
        for (int nodeId : List.of(1, 2)) {
            Disk.deleteRecursively(cluster.createConfig(nodeId).dataDirectory());
            cluster.startNode(nodeId).installMap(lastMap);
        }

        NodeServer restored = cluster.startNode(0);
        restored.installMap(lastMap);

        assertThat(restored.getFailure())
                .succeedsWithin(TestCluster.TIMEOUT)
                .isInstanceOf(ConflictingDiskException.class)
                .asString()
                .contains("--salvage");
        assertThat(restored.getMap().getEpoch()).isZero();
        cluster.stopNode(0);
    }

    private void installMembers(List<Member> members) throws Exception {
        lastMap = lastMap.createSuccessor(List.of(new Shard(0, Shard.NO_PARENT, 0, members)));
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            NodeServer server = cluster.getServer(nodeId);
            server.installMap(lastMap);
            waitUntil("the node has the map", () -> server.getMap().getEpoch() == lastMap.getEpoch());
        }
    }

    private boolean isSealedAt(int nodeId) {
        try (var connection = cluster.getServer(nodeId).connectToNode(lastMap.getNode(nodeId), TestCluster.TIMEOUT)) {
            var reply = (MergeReply.State) new NodeSource("member", connection)
                    .sendRequest(new MergeRequest(List.of(0), 0, new MergeRequest.Describe()))
                    .join();
            return reply.state().getMember().status().findStream(0).decidedThrough() == Watermarks.SEALED;
        }
    }

    private void copyNodeDirectories(UnaryOperator<Path> toSource, UnaryOperator<Path> toTarget) throws IOException {
        for (Path path : List.of(
                cluster.createConfig(0).dataDirectory(),
                cluster.createConfig(0).hostState().directory())) {
            Path source = toSource.apply(path);
            Path target = toTarget.apply(path);
            if (Files.exists(target)) {
                Disk.deleteRecursively(target);
            }
            try (var files = Files.walk(source)) {
                for (Path file : files.toList()) {
                    Files.copy(file, target.resolve(source.relativize(file)));
                }
            }
        }
    }

    private static Path getImagePath(Path path) {
        return path.resolveSibling(path.getFileName() + "-image");
    }
}

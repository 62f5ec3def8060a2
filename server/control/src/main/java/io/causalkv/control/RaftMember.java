package io.causalkv.control;

import io.causalkv.client.model.Address;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.Node;
import io.causalkv.server.NodeContext;
import io.causalkv.server.security.TlsMaterial;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.ServerRpcProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ExitUtils;
import org.jspecify.annotations.Nullable;

/** This node's Ratis server. One thread at a time may change the group's state through it. */
final class RaftMember implements Closeable {
    private static final long COMMIT_TIMEOUT_SECONDS = 15;

    private final ClientId clientId = ClientId.randomId();
    private final ControlStateMachine stateMachine;
    private final RaftGroupId groupId;
    private final RaftServer server;
    private final RaftServer.Division division;
    private final @Nullable TlsMaterial tlsMaterial;
    private long lastCallId;

    /**
     * Starts the server on the state in {@code directory}, or on none.
     *
     * @param founders see {@link ControlCommands.Start}; ignored once the log has a configuration
     */
    RaftMember(NodeContext node, Path directory, int generation, List<Node> founders) throws IOException {
        // A failure of the control plane, such as a port that is in use, must not stop the node.
        ExitUtils.disableSystemExit();
        RaftVolume.checkFreeSpace(directory);
        TornLogTail.truncateTornEntry(directory);
        ClusterMap map = node.getMap();
        Node self = map.getNode(node.getConfig().nodeId());
        RaftVolume.restoreMetadata(directory, toPeerId(self));
        stateMachine = new ControlStateMachine(node::installMap);
        groupId = RaftGroupId.valueOf(new UUID(generation, map.getClusterId()));
        tlsMaterial = node.getSecurity().getTlsMaterial();
        Parameters parameters = RaftSettings.createParameters(tlsMaterial);
        GrpcConfigKeys.Server.setServicesCustomizer(
                parameters, new RaftPort(toPeerId(self), new EmulatedLinks(node)::isPartitioned));
        server = RaftServer.newBuilder()
                .setServerId(toPeerId(self))
                .setGroup(RaftGroup.valueOf(groupId, toPeers(founders)))
                .setOption(RaftStorage.StartupOption.RECOVER)
                .setStateMachine(stateMachine)
                .setProperties(RaftSettings.createProperties(
                        directory, node.getConfig().listenAddress(), self.controlPort()))
                .setParameters(parameters)
                .build();
        try {
            server.start();
            division = server.getDivision(groupId);
            activateSecondVoter();
        } catch (IOException | RuntimeException exception) {
            server.close();
            throw exception;
        }
    }

    /** Returns false once Ratis has shut the member down, which it does to one that was removed from the group. */
    boolean isRunning() {
        return division.getInfo().isAlive();
    }

    /** Returns the cause of a failed write, or null. Such a member commits nothing, but can still win an election. */
    @Nullable
    String findStorageFailure() {
        Throwable logFailure = stateMachine.getLogFailure();
        if (logFailure != null) {
            return logFailure.toString();
        }
        return RaftVolume.hasEmptyMetadata(getCurrentDirectory()) ? "the metadata file is empty" : null;
    }

    /**
     * Returns whether this node leads, and has applied everything that earlier leaders committed. Ratis still reports a
     * leader that has removed itself until it shuts down, and a request that is submitted then deadlocks with that.
     */
    boolean isLeader() {
        return division.getInfo().isLeaderReady()
                && division.getRaftConf().getCurrentPeers().stream()
                        .anyMatch(peer -> peer.getId().equals(server.getId()));
    }

    /** Returns the certificates that the server was started with, or null if security is off. */
    @Nullable
    TlsMaterial getTlsMaterial() {
        return tlsMaterial;
    }

    long getTerm() {
        return division.getInfo().getCurrentTerm();
    }

    /** Returns the last applied state, or null if the group has none yet. */
    @Nullable
    ControlState getState() {
        return stateMachine.getState();
    }

    List<Integer> getVoterIds() {
        return division.getRaftConf().getCurrentPeers().stream()
                .map(RaftMember::toNodeId)
                .sorted()
                .toList();
    }

    /**
     * Returns the nodes that may be voters after a crash. Until the latest configuration is committed an earlier one may
     * return, and any node of {@code map} may be in it.
     */
    NodeSet getPossibleVoterIds(ClusterMap map) {
        List<Integer> voterIds = getVoterIds();
        Stream<Integer> nodeIds = hasCommittedVoters(voterIds)
                ? voterIds.stream()
                : map.getNodes().stream().map(Node::id);
        return NodeSet.of(nodeIds.mapToInt(Integer::intValue).toArray());
    }

    /** Returns the voters that answer this leader, and have committed the latest configuration entry. */
    List<Integer> listUpToDateVoterIds() {
        long entryIndex = division.getRaftConf().getLogEntryIndex();
        List<Integer> silentIds = listSilentVoterIds(RaftSettings.MAX_ELECTION_TIMEOUT);
        return division.getCommitInfos().stream()
                .filter(info -> info.getCommitIndex() >= entryIndex)
                .map(info -> toNodeId(info.getServer()))
                .filter(nodeId -> getVoterIds().contains(nodeId) && !silentIds.contains(nodeId))
                .toList();
    }

    /**
     * Returns whether this leader replicates to other nodes than the committed voters. One that was elected during the
     * removal of a voter keeps it as a follower, and fails every change of voters after an attempt to add it again.
     */
    boolean hasWrongFollowers() {
        List<Integer> voterIds = getVoterIds();
        return isLeader() && hasCommittedVoters(voterIds) && listFollowers().size() != voterIds.size() - 1;
    }

    /** Returns the voters that have not answered this leader for {@code timeout}; none if it does not lead. */
    List<Integer> listSilentVoterIds(Duration timeout) {
        return listFollowers().stream()
                .filter(follower -> follower.getLastRpcElapsedTimeMs() > timeout.toMillis())
                .map(follower -> toNodeId(follower.getId()))
                .filter(getVoterIds()::contains)
                .toList();
    }

    /**
     * Returns whether {@code voterIds} are the committed voters. {@link #getVoterIds} returns new voters as soon as
     * their entry is appended, while the group still needs a majority of the previous ones too.
     */
    boolean hasCommittedVoters(Collection<Integer> voterIds) {
        RaftConfiguration configuration = division.getRaftConf();
        return configuration.getPreviousPeers().isEmpty()
                && configuration.getLogEntryIndex() <= division.getRaftLog().getLastCommittedIndex()
                && configuration.getCurrentPeers().stream()
                        .map(RaftMember::toNodeId)
                        .collect(Collectors.toSet())
                        .equals(Set.copyOf(voterIds));
    }

    /** Commits {@code state}. After an {@link IOException} it may or may not take effect. */
    void commitState(ControlState state) throws IOException {
        RaftClientReply reply = waitForSuccess(server.submitClientRequestAsync(RaftClientRequest.newBuilder()
                .setClientId(clientId)
                .setCallId(++lastCallId)
                .setServerId(server.getId())
                .setGroupId(groupId)
                .setType(RaftClientRequest.writeRequestType())
                .setMessage(Message.valueOf(ByteString.copyFrom(ControlCodec.STATE.encode(state))))
                .build()));
        if (!reply.getMessage().getContent().equals(ControlStateMachine.APPLIED.getContent())) {
            throw new IOException("another state was committed with revision=" + state.revision());
        }
    }

    /**
     * Keeps only the voters in {@code keptIds}, and adds {@code addedNodes}, whose Raft servers must run, once they
     * have the log. A leader that removes itself stops leading.
     */
    void commitVoters(NodeSet keptIds, List<Node> addedNodes) throws IOException {
        List<RaftPeer> peers = Stream.concat(
                        division.getRaftConf().getCurrentPeers().stream()
                                .filter(peer -> keptIds.contains(toNodeId(peer))),
                        toPeers(addedNodes).stream())
                .toList();
        waitForSuccess(server.setConfigurationAsync(
                new SetConfigurationRequest(clientId, server.getId(), groupId, ++lastCallId, peers)));
    }

    @Override
    public void close() throws IOException {
        server.close();
        RaftVolume.saveTerm(getCurrentDirectory(), getTerm());
    }

    private Path getCurrentDirectory() {
        return division.getRaftStorage().getStorageDir().getCurrentDir().toPath();
    }

    private List<ServerRpcProto> listFollowers() {
        return division.getInfo().getRoleInfoProto().getLeaderInfo().getFollowerInfoList();
    }

    /**
     * Activates a member that crashed while it became the second voter. Ratis lets it vote only after a heartbeat, and
     * the first voter may need that vote to lead again. So this repeats that voter's heartbeat, which changes no log.
     */
    private void activateSecondVoter() throws IOException {
        List<RaftPeer> previousPeers = List.copyOf(division.getRaftConf().getPreviousPeers());
        if (previousPeers.size() == 1 && !previousPeers.getFirst().getId().equals(server.getId())) {
            server.appendEntries(AppendEntriesRequestProto.newBuilder()
                    .setServerRequest(RaftRpcRequestProto.newBuilder()
                            .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(groupId.toByteString()))
                            .setRequestorId(previousPeers.getFirst().getId().toByteString())
                            .setReplyId(server.getId().toByteString()))
                    .setLeaderTerm(getTerm())
                    .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                    .build());
        }
    }

    private static RaftClientReply waitForSuccess(CompletableFuture<RaftClientReply> future) throws IOException {
        try {
            RaftClientReply reply = future.get(COMMIT_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            if (!reply.isSuccess()) {
                throw reply.getException();
            }
            return reply;
        } catch (ExecutionException | TimeoutException exception) {
            throw new IOException("the Raft group did not commit: " + exception, exception);
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted while waiting for a commit", exception);
        }
    }

    private static List<RaftPeer> toPeers(List<Node> nodes) {
        return nodes.stream()
                .map(node -> RaftPeer.newBuilder()
                        .setId(toPeerId(node))
                        .setAddress(new Address(node.host(), node.controlPort()).toString())
                        .build())
                .toList();
    }

    private static int toNodeId(RaftPeer peer) {
        return Integer.parseInt(peer.getId().toString());
    }

    private static int toNodeId(RaftPeerProto peer) {
        return Integer.parseInt(peer.getId().toStringUtf8());
    }

    private static RaftPeerId toPeerId(Node node) {
        return RaftPeerId.valueOf(Integer.toString(node.id()));
    }
}

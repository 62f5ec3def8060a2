package io.causalkv.protocol.message;

import io.causalkv.core.context.NodeSet;
import io.causalkv.core.wire.ContextCodec;
import io.causalkv.core.wire.Fields;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * The peers with which a node has stopped replicating. Each such record replaces the previous one. It needs feature level 6.
 *
 * @param id a random number that the arbiters keep while the exclusion is in force; {@link #NO_ID} if there is no peer
 * @param epoch the epoch of the map for whose shards it holds
 * @param arbiterIds the nodes that must hear of its end
 */
public record PeerExclusion(long id, int epoch, NodeSet arbiterIds, List<Peer> peers) implements LogRecord {
    public static final long NO_ID = 0;

    public static final PeerExclusion NONE = new PeerExclusion(NO_ID, 0, NodeSet.EMPTY, List.of());

    /** An excluded peer. No stream position or promise of a fence that the node has exchanged with it is above {@code position}. */
    public record Peer(int nodeId, long position) {}

    public NodeSet getPeerIds() {
        return NodeSet.of(peers.stream().mapToInt(Peer::nodeId).toArray());
    }

    static void writeExclusion(ByteBuf output, PeerExclusion exclusion) {
        ContextCodec.writeNodeSet(output.writeLong(exclusion.id).writeInt(exclusion.epoch), exclusion.arbiterIds);
        Fields.writeList(
                output,
                exclusion.peers,
                (buffer, peer) -> buffer.writeShort(peer.nodeId).writeLong(peer.position));
    }

    static PeerExclusion readExclusion(ByteBuf input) {
        return new PeerExclusion(
                input.readLong(),
                input.readInt(),
                ContextCodec.readNodeSet(input),
                Fields.readList(input, buffer -> new Peer(buffer.readUnsignedShort(), buffer.readLong())));
    }
}

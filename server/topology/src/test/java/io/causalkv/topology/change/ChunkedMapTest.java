package io.causalkv.topology.change;

import static io.causalkv.topology.AddressAllocator.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.wire.ChunkedMap;
import io.causalkv.core.wire.ClusterMapCodec;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.ReplyCodec;
import io.causalkv.core.wire.Request;
import io.causalkv.core.wire.RequestCodec;
import io.causalkv.topology.NodeAddress;
import io.causalkv.topology.TopologyReader;
import io.causalkv.topology.placement.Placement;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class ChunkedMapTest {
    private static final ClusterMap MAP = Placement.createMap(
            TopologyReader.readDefault(),
            84,
            1,
            (_, site, index) -> new NodeAddress("10.0." + site.id() + "." + index, 7400, 7401, 7402, 7403));

    @Test
    void allEpochsOfAReplacementCostLessThanOneWholeMap() {
        var cluster = new ModelCluster(MAP);
        cluster.target = cluster.createPlanner().replaceNode(500, NONE).createTarget();
        ChunkedMap clientMap = ChunkedMap.encodeMap(MAP);
        ByteBuf traffic = Unpooled.buffer();

        while (!(cluster.runStep() instanceof Step.Complete)) {
            if (cluster.map.getEpoch() > clientMap.decodeMap().getEpoch()) {
                RequestCodec.writeRequest(traffic, clientMap.createRequest(1));
                var request = (Request.FetchMap) RequestCodec.readRequest(traffic);
                ReplyCodec.writeReply(traffic, ChunkedMap.encodeMap(cluster.map).createReply(request));
                clientMap =
                        Objects.requireNonNull(clientMap.applyReply((Reply.MapChunks) ReplyCodec.readReply(traffic)));

                assertThat(ClusterMapCodec.toBytes(clientMap.decodeMap()))
                        .isEqualTo(ClusterMapCodec.toBytes(cluster.map));
            }
        }

        assertThat(cluster.map.getEpoch()).isGreaterThan(10);
        assertThat(traffic.writerIndex()).isLessThan(ClusterMapCodec.toBytes(MAP).length);
    }

    @Test
    void ignoresAReplyThatLacksAChunk() {
        ChunkedMap nodeMap = ChunkedMap.encodeMap(MAP);
        ChunkedMap otherMap = ChunkedMap.encodeMap(MAP.createSuccessor(MAP.getShards()));

        assertThat(otherMap.applyReply(nodeMap.createReply(nodeMap.createRequest(1))))
                .isNull();
    }
}

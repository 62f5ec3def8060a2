package io.causalkv.simulator.convergence;

import static io.causalkv.simulator.runtime.EventQueue.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Key;
import io.causalkv.core.Locator;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.host.MessageFilter;
import io.causalkv.simulator.support.ScriptedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shard 0 has 15 MiB in half of the partition hashes. A round's range grows while it passes the other half. */
class AntiEntropyTest {
    private static final int VALUE_BYTES = 256 << 10;
    private static final List<Key> KEYS = ScriptedCluster.getKeys(0);

    @Test
    void comparesAtMostFourMebibytesInARoundAndCoversEveryKey() {
        var cluster =
                ScriptedCluster.startCluster(ScriptedCluster.MAP, ScriptedCluster.createConfig(SECOND, 1 << 20, 4));
        KEYS.forEach(key -> cluster.sendRequest(0, cluster.createPut(key, VALUE_BYTES)));
        cluster.awaitConvergence();
        var keysByRound = new ArrayList<List<Key>>();
        cluster.getCluster().setFilter(new MessageFilter() {
            @Override
            public PeerMessage filterPeerMessage(int senderId, int receiverId, PeerMessage message) {
                if (senderId == 0 && message instanceof PeerMessage.DigestRequest request) {
                    keysByRound.add(listKeys(request.range()));
                }
                return message;
            }
        });

        cluster.runFor(600 * SECOND);

        assertThat(keysByRound).allMatch(keys -> keys.size() * VALUE_BYTES <= 4 << 20);
        assertThat(keysByRound.stream().flatMap(List::stream)).containsAll(KEYS);
    }

    private static List<Key> listKeys(PeerMessage.DigestRange range) {
        return KEYS.stream()
                .filter(key -> Locator.getPartitionHash(key.getLocator()) >= range.startHash()
                        && Locator.getPartitionHash(key.getLocator()) < range.endHash())
                .toList();
    }
}

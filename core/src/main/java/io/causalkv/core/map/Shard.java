package io.causalkv.core.map;

import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The unit of replication: the keys that the rings assign to {@code id}, and the nodes that hold them.
 *
 * <p>Keys change shards only in a split, which gives some of a shard's keys to a new shard with the same members.
 *
 * @param id the index in {@link ClusterMap#getShards()}; shards are never removed
 * @param parentId the shard that this one was split from, or {@link #NO_PARENT}
 * @param rangeEpoch the epoch of the last map that changed the shard's keys
 */
public record Shard(int id, int parentId, int rangeEpoch, List<Member> members) {
    public static final int NO_PARENT = -1;

    public Shard {
        members = List.copyOf(members);
    }

    /** Returns the votes that a transaction needs: all members but one, counting joining and dead ones, and at least a majority. */
    public int countRequiredVotes() {
        return Math.max(members.size() - 1, members.size() / 2 + 1);
    }

    /** Returns whether the members whose ids {@code isVoter} selects can decide a transaction. */
    public boolean hasTransactionQuorum(IntPredicate isVoter) {
        return members.stream()
                        .filter(member -> member.isParticipant() && isVoter.test(member.nodeId()))
                        .count()
                >= countRequiredVotes();
    }

    public @Nullable Member findMember(int nodeId) {
        for (int index = 0; index < members.size(); index++) {
            if (members.get(index).nodeId() == nodeId) {
                return members.get(index);
            }
        }
        return null;
    }
}

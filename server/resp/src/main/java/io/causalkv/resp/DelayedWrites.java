package io.causalkv.resp;

import io.causalkv.client.model.Mutation;
import io.causalkv.core.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The recent writes of this node that waited for the frontier between the choice of their versions and their
 * transmission. A frontier above such a version does not cover the write, so a {@link MutationWriter}'s read may miss it.
 */
final class DelayedWrites {
    /** Has a fixed size, unlike a key. A collision only refuses a write whose client may have left. */
    private record KeyHash(long locator, int keyHashCode) {
        static KeyHash of(Key key) {
            return new KeyHash(key.getLocator(), key.hashCode());
        }
    }

    private record Transmission(ClientPresence sender, long timeNanos) {}

    private final Map<KeyHash, Transmission> lastTransmissions = new HashMap<>();

    /** Records that {@code sender} sends {@code mutations} at {@code nowNanos}, and returns a task that deletes the record. */
    Runnable recordWrites(ClientPresence sender, List<Mutation> mutations, long nowNanos) {
        var transmission = new Transmission(sender, nowNanos);
        List<KeyHash> hashes =
                mutations.stream().map(mutation -> KeyHash.of(mutation.key())).toList();
        hashes.forEach(hash -> lastTransmissions.put(hash, transmission));
        return () -> hashes.forEach(hash -> lastTransmissions.remove(hash, transmission));
    }

    /** Returns whether another connection has sent a write of {@code key} since the contact time of {@code presence}. */
    @SuppressWarnings("ReferenceEquality") // Each connection has one ClientPresence.
    boolean hasLaterWrite(ClientPresence presence, Key key) {
        Transmission last = lastTransmissions.get(KeyHash.of(key));
        return last != null
                && last.sender() != presence
                && last.timeNanos() >= presence.getContactNanos()
                && presence.mayHaveLeft();
    }
}

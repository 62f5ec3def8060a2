package io.causalkv.simulator.oracle;

import io.causalkv.core.Key;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.simulator.host.SimulatedNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Everything that the oracle knows about one put or delete. */
public final class WriteRecord {
    /** What the writer was told. */
    public enum Outcome {
        PENDING,
        ACKNOWLEDGED,
        REJECTED,
        INDETERMINATE
    }

    /** Identifies one attempt of a write. */
    record EntryId(int origin, long position) {}

    final int id;
    final int keyIndex;
    /** The writer's causal past when it began the write. Never modified. */
    final CausalPast dependencies;
    /** The nodes that have ever logged the write. */
    final List<SimulatedNode> durableNodes = new ArrayList<>();
    /** The nodes that have logged each of its entries, of which retries make several. */
    final Map<Long, List<SimulatedNode>> nodesByEntryPosition = new HashMap<>();
    /** The entries that origins have logged for it, oldest first. */
    final List<EntryId> entryIds = new ArrayList<>();
    /** The entries for which an origin has sent an acknowledgment, whether or not the writer received it. */
    final List<EntryId> acknowledgedEntryIds = new ArrayList<>();
    /** The nodes that have purged the tombstone or the expired row. */
    final BitSet purgingNodeIds = new BitSet();

    private final Key key;
    private final byte @Nullable [] value;

    @Nullable
    Version version;

    long expiry = Versioned.NO_EXPIRY;
    /** The items of its atomic batch, or only itself. Whoever has seen one depends on all. */
    List<WriteRecord> batch = List.of(this);

    Outcome outcome = Outcome.PENDING;
    boolean wasRead;
    boolean isImported;

    /** Whether a node has acknowledged this imported item without writing it, because a transaction had written its key. */
    boolean wasSkipped;
    /** Whether no disk held the write when an operator accepted the loss. */
    boolean lossAccepted;
    /** The lowest map epoch under which an origin has logged the write. The groups of older maps do not apply to it. */
    int firstEpoch = Integer.MAX_VALUE;

    WriteRecord(int id, Key key, int keyIndex, byte @Nullable [] value, CausalPast dependencies) {
        this.id = id;
        this.key = key;
        this.keyIndex = keyIndex;
        this.value = value;
        this.dependencies = dependencies;
    }

    public Key getKey() {
        return key;
    }

    /** Returns the value, which no other write has, or null for a delete. */
    public byte @Nullable [] getValue() {
        return value;
    }

    public Outcome getOutcome() {
        return outcome;
    }

    /** Returns the version, which exists once the first attempt has been sent. */
    public Version getVersion() {
        return Objects.requireNonNull(version, () -> this + " has not been sent");
    }

    /** Returns the newest write of a key that a reader of this one depends on. */
    @Nullable
    WriteRecord findRequired(int otherKeyIndex) {
        for (WriteRecord item : batch) {
            if (item.keyIndex == otherKeyIndex) {
                return item;
            }
        }
        return dependencies.findNewest(otherKeyIndex);
    }

    /** Returns whether a transaction wrote it. */
    boolean isResult() {
        return version != null && version.revision() != 0;
    }

    boolean isDelete() {
        return value == null;
    }

    /** Returns the expiry, which exists once the first attempt has been sent. */
    public long getExpiry() {
        return expiry;
    }

    boolean wasAcknowledged() {
        return !acknowledgedEntryIds.isEmpty();
    }

    boolean isLogged() {
        return !durableNodes.isEmpty();
    }

    boolean isNewerThan(@Nullable WriteRecord other) {
        return other == null || (other != this && getVersion().isNewerThan(other.getVersion()));
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "w%d(%s %s%s)",
                id,
                isDelete() ? "delete" : "put",
                key,
                version == null ? "" : " @" + version.timestamp() + (isResult() ? "r" + version.revision() : ""));
    }
}

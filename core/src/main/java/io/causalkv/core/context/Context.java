package io.causalkv.core.context;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A set of writes, which bounds the causal past of a session or of a write. Immutable.
 *
 * <p>The <em>limit</em> of an origin is its cap if it has one, and the timestamp otherwise. A context <em>covers</em> a
 * dot that is at or below its origin's limit, or that it lists explicitly. The epoch is that of the newest cluster map
 * under which a covered write may have been made.
 *
 * <p>No union drops an explicit dot, even one that the limits cover: limits also pass positions that an origin with an old
 * disk has skipped. Only a node, which knows those gaps, replaces dots. For the same reason it keeps a {@link Provenance}.
 */
public final class Context {
    private static final Cap[] NO_CAPS = {};
    private static final Dot[] NO_DOTS = {};
    public static final Context EMPTY = new Context(0, 0, NO_CAPS, NO_DOTS, Provenance.NONE);

    private final int epoch;
    private final long timestamp;
    /** Ascending distinct positions below the timestamp, with disjoint nonempty origins. */
    private final Cap[] caps;
    /** Ascending and distinct. */
    private final Dot[] dots;

    private final Provenance provenance;

    private Context(int epoch, long timestamp, Cap[] caps, Dot[] dots, Provenance provenance) {
        this.epoch = epoch;
        this.timestamp = timestamp;
        this.caps = caps;
        this.dots = dots;
        this.provenance = provenance;
    }

    public static Context of(int epoch, long timestamp) {
        return new Context(epoch, timestamp, NO_CAPS, NO_DOTS, Provenance.NONE);
    }

    /** Returns a context with no explicit dot. An origin in several {@code caps} takes the lowest. */
    public static Context of(int epoch, long timestamp, List<Cap> caps) {
        return of(epoch, timestamp, caps.toArray(NO_CAPS), Provenance.NONE);
    }

    /** As {@link #of(int, long, List)}, with a provenance. Takes ownership of {@code caps}. */
    public static Context of(int epoch, long timestamp, Cap[] caps, Provenance provenance) {
        return new Context(epoch, timestamp, normalizeCaps(timestamp, caps), NO_DOTS, provenance);
    }

    public int getEpoch() {
        return epoch;
    }

    public long getTimestamp() {
        return timestamp;
    }

    public List<Cap> getCaps() {
        return List.of(caps);
    }

    public int getCapCount() {
        return caps.length;
    }

    public Cap getCap(int index) {
        return caps[index];
    }

    public List<Dot> getDots() {
        return List.of(dots);
    }

    public int getDotCount() {
        return dots.length;
    }

    /** Returns an explicit dot; indexes are in position order. */
    public Dot getDot(int index) {
        return dots[index];
    }

    /** Returns the approximate size of the caps and dots in memory, which exceeds that of their encoding. */
    public int getByteCount() {
        int byteCount = 48 * dots.length + provenance.getByteCount();
        for (Cap cap : caps) {
            byteCount += 40 + cap.origins().getByteCount();
        }
        return byteCount;
    }

    public long getLimit(int origin) {
        for (Cap cap : caps) {
            if (cap.origins().contains(origin)) {
                return cap.position();
            }
        }
        return timestamp;
    }

    public boolean hasCap(int origin) {
        return getLimit(origin) < timestamp;
    }

    /** Returns true only if both contexts have equal caps. Takes constant time, and detects those that one has passed on unchanged. */
    public boolean sharesCapsWith(Context other) {
        return caps == other.caps;
    }

    /** Returns the lowest limit of any origin. */
    public long getMinLimit() {
        return caps.length == 0 ? timestamp : caps[0].position();
    }

    /** Returns whether each of {@code origins} has a cap. Allocates nothing. */
    public boolean hasCapsFor(NodeSet origins) {
        return areCoveredByCaps(origins, caps.length);
    }

    /** Returns whether each of {@code origins} is in one of the lowest {@code capCount} caps. */
    private boolean areCoveredByCaps(NodeSet origins, int capCount) {
        for (int wordIndex = 0; wordIndex < origins.getWordCount(); wordIndex++) {
            long uncapped = origins.getWord(wordIndex);
            for (int index = 0; index < capCount && uncapped != 0; index++) {
                uncapped &= ~caps[index].origins().getWord(wordIndex);
            }
            if (uncapped != 0) {
                return false;
            }
        }
        return true;
    }

    public NodeSet getCappedOrigins() {
        NodeSet origins = NodeSet.EMPTY;
        for (Cap cap : caps) {
            origins = origins.uniteWith(cap.origins());
        }
        return origins;
    }

    /** Returns the highest position of any covered write. */
    public long getMaxPosition() {
        return dots.length == 0 ? timestamp : Math.max(timestamp, dots[dots.length - 1].position());
    }

    public boolean coversByLimit(Dot dot) {
        return dot.position() <= getLimit(dot.origin());
    }

    /** Returns whether the limits of this context cover the limits and the dots of {@code other}. */
    public boolean coversByLimits(Context other) {
        for (Dot dot : other.dots) {
            if (!coversByLimit(dot)) {
                return false;
            }
        }
        return containsLimits(other);
    }

    /** Returns whether the context lists the write of {@code dot}, with any digest. */
    public boolean listsWrite(Dot dot) {
        Dot first = dot.removeDigest();
        int index = Arrays.binarySearch(dots, first);
        return index >= 0
                || (~index < dots.length && dots[~index].removeDigest().equals(first));
    }

    public boolean listsDot(Dot dot) {
        return Arrays.binarySearch(dots, dot) >= 0;
    }

    /** Returns whether the epoch and every limit of {@code other} are at most those of this context. */
    public boolean containsLimits(Context other) {
        if (other.epoch > epoch || other.timestamp > timestamp) {
            return false;
        }
        if (caps == other.caps) {
            return true;
        }
        for (Cap cap : caps) {
            if (other.exceedsCap(cap)) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether the limit of any origin of {@code cap} is above its position. */
    public boolean exceedsCap(Cap cap) {
        if (timestamp <= cap.position()) {
            return false;
        }
        int capCount = 0;
        while (capCount < caps.length && caps[capCount].position() <= cap.position()) {
            capCount++;
        }
        // Nearly always both contexts took this cap from the same frontier.
        return !((capCount > 0 && caps[capCount - 1].origins().containsAll(cap.origins()))
                || areCoveredByCaps(cap.origins(), capCount));
    }

    /** Returns the smallest context that covers both operands; this instance if it already does. */
    public Context uniteWith(Context other) {
        Context limits = containsLimits(other) ? this : other.containsLimits(this) ? other : uniteLimits(other);
        Dot[] united = other.dots.length == 0 ? dots : mergeDots(dots, other.dots);
        Provenance unitedProvenance = Provenance.uniteProvenances(this, other);
        return limits == this && united.length == dots.length && unitedProvenance.equals(provenance)
                ? this
                : new Context(limits.epoch, limits.timestamp, limits.caps, united, unitedProvenance);
    }

    public Context addDot(Dot dot) {
        return addDots(dot);
    }

    /** Returns this context with the dots of {@code added}. Takes ownership of the array. */
    public Context addDots(Dot... added) {
        for (int index = 1; index < added.length; index++) {
            if (added[index - 1].compareTo(added[index]) > 0) {
                Arrays.sort(added);
                break;
            }
        }
        Dot[] united = mergeDots(dots, added);
        return united.length == dots.length ? this : new Context(epoch, timestamp, caps, united, provenance);
    }

    /** Returns the epoch, limits and provenance alone. */
    public Context removeDots() {
        return dots.length == 0 ? this : new Context(epoch, timestamp, caps, NO_DOTS, provenance);
    }

    /** Returns this context without its {@code dotCount} lowest explicit dots. */
    public Context removeFirstDots(int dotCount) {
        if (dotCount == dots.length) {
            return removeDots();
        }
        return dotCount == 0
                ? this
                : new Context(epoch, timestamp, caps, Arrays.copyOfRange(dots, dotCount, dots.length), provenance);
    }

    public Context removeDotsIf(Predicate<Dot> condition) {
        Dot[] kept = dots.length == 0 ? NO_DOTS : new Dot[dots.length];
        int keptCount = 0;
        for (Dot dot : dots) {
            if (!condition.test(dot)) {
                kept[keptCount++] = dot;
            }
        }
        return keptCount == dots.length
                ? this
                : new Context(epoch, timestamp, caps, Arrays.copyOf(kept, keptCount), provenance);
    }

    /** Returns the epoch and limits, with every limit lowered to at most {@code position}. */
    public Context truncateAt(long position) {
        if (position >= timestamp) {
            return removeDots().withProvenance(Provenance.NONE);
        }
        int capCount = 0;
        while (capCount < caps.length && caps[capCount].position() < position) {
            capCount++;
        }
        return new Context(
                epoch,
                position,
                capCount == caps.length ? caps : Arrays.copyOf(caps, capCount),
                NO_DOTS,
                Provenance.NONE);
    }

    public Context withEpoch(int newEpoch) {
        return newEpoch == epoch ? this : new Context(newEpoch, timestamp, caps, dots, provenance);
    }

    public Provenance getProvenance() {
        return provenance;
    }

    public Context withProvenance(Provenance changed) {
        return changed.equals(provenance) ? this : new Context(epoch, timestamp, caps, dots, changed);
    }

    /** Returns the operands of the provenance, and this context itself as one unless its stamp is {@link Stamp#MIXED}. */
    public List<Provenance.Operand> listOperands() {
        var operands = new ArrayList<>(provenance.operands());
        if (!provenance.stamp().equals(Stamp.MIXED)) {
            operands.add(new Provenance.Operand(
                    provenance.stamp(), truncateAt(timestamp).withEpoch(0), getMaxPosition()));
        }
        return operands;
    }

    private Context uniteLimits(Context other) {
        Context later = timestamp >= other.timestamp ? this : other;
        Context earlier = timestamp >= other.timestamp ? other : this;
        // An origin is capped at the first position at which both have capped it. The earlier timestamp caps all.
        var united = new ArrayList<Cap>();
        NodeSet laterOnly = NodeSet.EMPTY;
        NodeSet earlierOnly = NodeSet.EMPTY;
        int laterIndex = 0;
        int earlierIndex = 0;
        while (true) {
            long laterPosition = later.getCapPosition(laterIndex);
            long earlierPosition = earlier.getCapPosition(earlierIndex);
            long position = Math.min(laterPosition, earlierPosition);
            if (position == earlier.timestamp) {
                break;
            }
            if (laterPosition == position) {
                laterOnly = laterOnly.uniteWith(later.caps[laterIndex++].origins());
            }
            if (earlierPosition == position) {
                earlierOnly = earlierOnly.uniteWith(earlier.caps[earlierIndex++].origins());
            }
            if (laterOnly.intersects(earlierOnly)) {
                NodeSet common = laterOnly.intersectWith(earlierOnly);
                united.add(new Cap(position, common));
                laterOnly = laterOnly.subtract(common);
                earlierOnly = earlierOnly.subtract(common);
            }
        }
        if (!laterOnly.isEmpty()) {
            united.add(new Cap(earlier.timestamp, laterOnly));
        }
        for (; laterIndex < later.caps.length; laterIndex++) {
            united.add(later.caps[laterIndex]);
        }
        return of(Math.max(epoch, other.epoch), later.timestamp, united);
    }

    /** Returns the timestamp for the index after the last cap. */
    private long getCapPosition(int index) {
        return index < caps.length ? caps[index].position() : timestamp;
    }

    private static Dot[] mergeDots(Dot[] left, Dot[] right) {
        if (left.length + right.length == 0) {
            return NO_DOTS;
        }
        Dot[] merged = new Dot[left.length + right.length];
        int count = 0;
        int leftIndex = 0;
        int rightIndex = 0;
        while (leftIndex < left.length || rightIndex < right.length) {
            boolean takeLeft = rightIndex == right.length
                    || (leftIndex < left.length && left[leftIndex].compareTo(right[rightIndex]) <= 0);
            Dot dot = takeLeft ? left[leftIndex++] : right[rightIndex++];
            if (count == 0 || merged[count - 1].compareTo(dot) != 0) {
                merged[count++] = dot;
            }
        }
        return count == merged.length ? merged : Arrays.copyOf(merged, count);
    }

    private static Cap[] normalizeCaps(long timestamp, Cap[] caps) {
        if (caps.length == 0) {
            return NO_CAPS;
        }
        if (areNormalized(timestamp, caps)) {
            return caps;
        }
        Arrays.sort(caps, Comparator.comparingLong(Cap::position));
        int count = 0;
        NodeSet capped = NodeSet.EMPTY;
        for (int index = 0; index < caps.length && caps[index].position() < timestamp; index++) {
            long position = caps[index].position();
            NodeSet origins = caps[index].origins().subtract(capped);
            if (origins.isEmpty()) {
                continue;
            }
            capped = capped.uniteWith(origins);
            if (count > 0 && caps[count - 1].position() == position) {
                origins = origins.uniteWith(caps[--count].origins());
            }
            caps[count++] = new Cap(position, origins);
        }
        return Arrays.copyOf(caps, count);
    }

    /** Recognizes the caps of a decoded context, of which there is one for each request during an outage. */
    private static boolean areNormalized(long timestamp, Cap[] caps) {
        int wordCount = 0;
        for (int index = 0; index < caps.length; index++) {
            if (caps[index].position() >= (index == caps.length - 1 ? timestamp : caps[index + 1].position())
                    || caps[index].origins().isEmpty()) {
                return false;
            }
            wordCount = Math.max(wordCount, caps[index].origins().getWordCount());
        }
        for (int wordIndex = 0; wordIndex < wordCount && caps.length > 1; wordIndex++) {
            long capped = 0;
            for (Cap cap : caps) {
                long word = cap.origins().getWord(wordIndex);
                if ((capped & word) != 0) {
                    return false;
                }
                capped |= word;
            }
        }
        return true;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Context context
                && epoch == context.epoch
                && timestamp == context.timestamp
                && Arrays.equals(caps, context.caps)
                && Arrays.equals(dots, context.dots)
                && provenance.equals(context.provenance);
    }

    @Override
    public int hashCode() {
        return Objects.hash(epoch, timestamp, Arrays.hashCode(caps), Arrays.hashCode(dots), provenance);
    }

    @Override
    public String toString() {
        return String.format(
                Locale.ROOT,
                "Context[epoch=%d, timestamp=%d, caps=%s, dots=%s%s]",
                epoch,
                timestamp,
                Arrays.toString(caps),
                Arrays.toString(dots),
                provenance.equals(Provenance.NONE) ? "" : ", provenance=" + provenance);
    }
}

package io.causalkv.protocol.state;

import io.causalkv.core.TaggedFields;
import io.causalkv.core.map.LocatorSet;
import io.causalkv.core.map.Member;
import io.causalkv.core.map.Shard;
import io.causalkv.protocol.message.LogRecord;
import io.causalkv.protocol.model.Register;
import io.causalkv.protocol.model.RegisterChange;
import io.causalkv.protocol.model.RegisterVersion;
import io.causalkv.protocol.model.ReplicaPhase;
import io.causalkv.protocol.model.ReplicaStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The durable {@link Register} of a replica, and whether it is <em>verified</em>: known to include all that the member has promised and accepted. */
public final class RegisterState {
    /** The {@code bootId} of a copy that does not verify the register. */
    public static final long UNVERIFIED = -1;

    /** The {@code bootId} of a machine that has not rebooted since the node's first start. */
    private static final long FIRST_BOOT_ID = 0;

    private final GuardIndex guards = new GuardIndex();
    private Register register = Register.UNUSED;
    private long verifiedBootId = UNVERIFIED;
    /** See {@link #hasLoggedAnswers}. Not logged. */
    private boolean hasLoggedAnswers;

    /** See {@link #findForgottenThrough}. Not logged. */
    private long forgottenThrough;

    /** See {@link #mayLackResults}. Not logged. */
    private boolean mayLackResults = true;

    private @Nullable TaggedFields statusFields;

    public Register getRegister() {
        return register;
    }

    public GuardIndex getGuards() {
        return guards;
    }

    /**
     * Returns 0 unless the member is new or has lost its disk, and has not copied the register since. Otherwise returns the lowest
     * {@code timeMicros} of such calls, which is above the timestamps of all guards that it may lack.
     */
    public long findForgottenThrough(long timeMicros) {
        if (verifiedBootId != UNVERIFIED) {
            forgottenThrough = 0;
        } else if (forgottenThrough == 0 || timeMicros < forgottenThrough) {
            forgottenThrough = timeMicros;
        }
        return forgottenThrough;
    }

    /** {@code bootId} changes at each start at which the disk may be an image. */
    public boolean isVerified(long bootId) {
        return verifiedBootId == bootId;
    }

    /** Returns whether the register includes those of all peers since its disk was lost, although it may not be verified yet. */
    public boolean hasLoggedAnswers() {
        return hasLoggedAnswers;
    }

    public void recordLoggedAnswers() {
        hasLoggedAnswers = true;
    }

    /** C13: returns whether the replica may not show the results of closed decisions yet. Kept up only while it has a gap. */
    public boolean mayLackResults() {
        return mayLackResults;
    }

    public void setMayLackResults(boolean value) {
        mayLackResults = value;
    }

    /** Returns the register's part of {@link ReplicaStatus#extensions}. */
    TaggedFields getStatusFields() {
        if (statusFields == null) {
            statusFields = register.isUsed()
                    ? TaggedFields.EMPTY.withValue(
                            ReplicaStatus.READ_POSITION_TAG, Math.max(1, register.computeReadPosition()))
                    : TaggedFields.EMPTY;
        }
        return statusFields;
    }

    void applyChange(RegisterChange change) {
        RegisterVersion previous = register.accepted();
        setRegister(register.applyChange(change));
        if (!register.accepted().equals(previous)) {
            guards.followChange(change, register);
        }
    }

    void applyCopy(LogRecord.RegisterCopied copied, ReplicaPhase phase) {
        setRegister(register.uniteWith(copied.register()));
        guards.indexRegister(register);
        verifiedBootId = phase.isInitialized() ? copied.bootId() : UNVERIFIED;
    }

    /** A founder that has created the shard needs no copy. One that has lost its disk is never COLLECTING. */
    void handlePhaseChange(Member self, ReplicaPhase previous, ReplicaPhase next) {
        if (next.mayLackAcknowledgedWrites()) {
            verifiedBootId = UNVERIFIED;
            hasLoggedAnswers = false;
        } else if (self.isFounder() && previous == ReplicaPhase.COLLECTING && next == ReplicaPhase.COLLECTED) {
            verifiedBootId = Math.max(verifiedBootId, FIRST_BOOT_ID);
        }
    }

    /** Takes the state that a checkpoint implies if it has no record of the register. */
    void restoreDefault(ReplicaPhase phase) {
        verifiedBootId = getDefaultBootId(phase);
    }

    /** Call it only from feature level 5. No member has voted below it, so the default is safe there. */
    void addSnapshotRecord(List<LogRecord> records, Shard shard, ReplicaPhase phase) {
        if (register.isUsed() || verifiedBootId != getDefaultBootId(phase)) {
            records.add(new LogRecord.RegisterCopied(shard.id(), shard.rangeEpoch(), register, verifiedBootId));
        }
    }

    void inheritFrom(RegisterState old, LocatorSet locators, ReplicaPhase phase) {
        setRegister(old.register.selectDecisions(locators));
        guards.indexRegister(register);
        guards.shareStagedGuards(old.guards);
        forgottenThrough = old.forgottenThrough;
        verifiedBootId = phase.isInitialized() ? old.verifiedBootId : UNVERIFIED;
    }

    private static long getDefaultBootId(ReplicaPhase phase) {
        return phase == ReplicaPhase.OPEN ? FIRST_BOOT_ID : UNVERIFIED;
    }

    private void setRegister(Register changed) {
        register = changed;
        statusFields = null;
    }
}

package io.causalkv.protocol.message;

import static io.causalkv.core.wire.ContextCodec.readContext;
import static io.causalkv.core.wire.ContextCodec.writeContext;

import io.causalkv.core.context.Context;
import io.causalkv.core.wire.Fields;
import io.causalkv.protocol.model.StrandedDots;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** A message between the lease holders and the lease grantors of one site's session. Any may be lost or overtaken. */
public sealed interface SiteSessionMessage {
    /**
     * From a holder at feature level 4: requests or renews a lease, adds {@code past} to the session, and acknowledges a round.
     *
     * @param holderId a random number, which is new whenever the holder has forgotten its grants
     * @param sentAtMicros the holder's monotonic time
     * @param sequence increases with each change of {@code past}
     * @param acknowledgedRound that of the addressee's newest grant, which {@code past} covers
     */
    record Report(long holderId, long sentAtMicros, long sequence, long acknowledgedRound, Context past)
            implements SiteSessionMessage {}

    /** From a holder at feature level 5: adds {@code past} to the session, and requests a grant at once. No round waits for the sender. */
    record NumberedReport(long holderId, long number, long sequence, Context past) implements SiteSessionMessage {}

    /**
     * From a lease grantor: answers a report, or announces a round or a confirmation.
     *
     * @param incarnation a random number; within one incarnation, the past of a round covers those of earlier rounds
     * @param reportTag the {@code number} of the newest report, or the {@code sentAtMicros} from which the lease runs
     * @param confirmedSequence the newest report whose past is durable at the sender and known to all of its holders
     * @param past covers everything that the sender has confirmed, or will confirm in {@code round}, apart from {@code lostPastBound}
     * @param lostPastBound null, unless the sender has not recovered the past from before its start. It then covers all that
     *     this past can have had, and the grant is for reads alone.
     */
    record Grant(
            long holderId,
            long reportTag,
            long confirmedSequence,
            long incarnation,
            long round,
            Context past,
            @Nullable Context lostPastBound)
            implements SiteSessionMessage {}

    /** From a lease grantor that expects to answer soon, after its recovery. */
    record Recovering() implements SiteSessionMessage {}

    /** From a holder: it no longer uses any grant of {@code holderId}. */
    record Release(long holderId) implements SiteSessionMessage {}

    /** From a recovering lease grantor: asks for what the addressee knows of the session. */
    record PastRequest(long requestId) implements SiteSessionMessage {}

    /**
     * The sender's copy of the session. No lease that it granted in an earlier term is still valid.
     *
     * @param intact whether {@code past} covers everything that the sender has ever confirmed
     * @param termEpoch the terms before this epoch have ended, and {@code past} covers what they have confirmed
     */
    record PastReply(long requestId, boolean intact, int termEpoch, Context past) implements SiteSessionMessage {}

    /** From a lease grantor that has started, at feature level 6: asks a registrar to log {@code copyNumber}. */
    record CopyRequest(long requestId, long copyNumber) implements SiteSessionMessage {}

    /** The highest {@code copyNumber} that the sender has logged for the addressee. */
    record CopyReply(long requestId, long copyNumber) implements SiteSessionMessage {}

    /** Asks the addressee to add the sender's {@code entry} to its gap table. It belongs to no term. */
    record StrandedRequest(StrandedDots entry) implements SiteSessionMessage {}

    /** States that the sender has logged the entry with {@code position}. */
    record StrandedReply(long position) implements SiteSessionMessage {}

    static void writeMessage(ByteBuf output, SiteSessionMessage message) {
        switch (message) {
            case Report report ->
                writeContext(
                        output.writeByte(1)
                                .writeLong(report.holderId)
                                .writeLong(report.sentAtMicros)
                                .writeLong(report.sequence)
                                .writeLong(report.acknowledgedRound),
                        report.past);
            case NumberedReport report ->
                writeContext(
                        output.writeByte(105)
                                .writeLong(report.holderId)
                                .writeLong(report.number)
                                .writeLong(report.sequence),
                        report.past);
            case Grant grant -> {
                writeContext(
                        output.writeByte(grant.lostPastBound == null ? 2 : 7)
                                .writeLong(grant.holderId)
                                .writeLong(grant.reportTag)
                                .writeLong(grant.confirmedSequence)
                                .writeLong(grant.incarnation)
                                .writeLong(grant.round),
                        grant.past);
                if (grant.lostPastBound != null) {
                    writeContext(output, grant.lostPastBound);
                }
            }
            case Release release -> output.writeByte(3).writeLong(release.holderId);
            case Recovering _ -> output.writeByte(6);
            case PastRequest request -> output.writeByte(4).writeLong(request.requestId);
            case CopyRequest request ->
                output.writeByte(8).writeLong(request.requestId).writeLong(request.copyNumber);
            case CopyReply reply ->
                output.writeByte(9).writeLong(reply.requestId).writeLong(reply.copyNumber);
            case StrandedRequest request -> GapFields.writeStrandedDots(output.writeByte(10), request.entry);
            case StrandedReply reply -> output.writeByte(11).writeLong(reply.position);
            case PastReply reply ->
                writeContext(
                        output.writeByte(5)
                                .writeLong(reply.requestId)
                                .writeBoolean(reply.intact)
                                .writeInt(reply.termEpoch),
                        reply.past);
        }
    }

    static SiteSessionMessage readMessage(ByteBuf input) {
        int type = input.readUnsignedByte();
        return switch (type) {
            case 1 ->
                new Report(input.readLong(), input.readLong(), input.readLong(), input.readLong(), readContext(input));
            case 2, 7 ->
                new Grant(
                        input.readLong(),
                        input.readLong(),
                        input.readLong(),
                        input.readLong(),
                        input.readLong(),
                        readContext(input),
                        type == 7 ? readContext(input) : null);
            case 3 -> new Release(input.readLong());
            case 4 -> new PastRequest(input.readLong());
            case 5 -> new PastReply(input.readLong(), input.readBoolean(), input.readInt(), readContext(input));
            case 105 -> new NumberedReport(input.readLong(), input.readLong(), input.readLong(), readContext(input));
            case 6 -> new Recovering();
            case 8 -> new CopyRequest(input.readLong(), input.readLong());
            case 9 -> new CopyReply(input.readLong(), input.readLong());
            case 10 -> new StrandedRequest(GapFields.readStrandedDots(input));
            case 11 -> new StrandedReply(input.readLong());
            default -> throw Fields.createMalformed("unknown site session message type " + type);
        };
    }
}

package io.causalkv.simulator.host;

import io.causalkv.core.map.Site;
import io.causalkv.protocol.host.Lane;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.runtime.Environment;
import io.causalkv.simulator.runtime.EventQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Delays, orders and drops the messages between endpoints. */
public final class Network {
    private static final long LOCAL_DELAY_MICROS = 200;
    private static final long MAX_RECEPTION_AGE_MICROS = 5 * EventQueue.SECOND;

    private final Environment environment;
    private final long jitterMicros;
    private final IntFunction<Site> sitesById;
    private final List<LinkFault> activeFaults = new ArrayList<>();
    private final List<LinkRate> activeRates = new ArrayList<>();
    private long bytesPerSecond;

    Network(Environment environment, long jitterMicros, IntFunction<Site> sitesById) {
        this.environment = environment;
        this.jitterMicros = jitterMicros;
        this.sitesById = sitesById;
    }

    public void addFault(LinkFault fault) {
        activeFaults.add(fault);
        environment.events().scheduleAt(fault.endMicros(), () -> activeFaults.remove(fault));
    }

    public void limitRate(LinkRate rate) {
        activeRates.add(rate);
        environment.events().scheduleAt(rate.endMicros(), () -> activeRates.remove(rate));
    }

    /** Limits each lane of each link between nodes. 0 means no limit. */
    public void setBandwidth(long newBytesPerSecond) {
        bytesPerSecond = newBytesPerSecond;
    }

    Link openLink(Endpoint sender, Endpoint receiver) {
        long delayMicros = sender.siteId() == receiver.siteId()
                ? LOCAL_DELAY_MICROS
                : sitesById.apply(sender.siteId()).roundTripMicros().get(receiver.siteId()) / 2;
        return new Link(sender, receiver, delayMicros);
    }

    /** The time from the arrival of a message's first byte to that of its last. */
    private record Reception(Lane lane, long startMicros, long endMicros) {}

    /** One direction between two endpoints. */
    final class Link {
        private final Endpoint sender;
        private final Endpoint receiver;
        private final long delayMicros;
        private final long[] earliestArrivalByLane = new long[Lane.values().length];
        private final ArrayDeque<Reception> receptions = new ArrayDeque<>();

        private Link(Endpoint sender, Endpoint receiver, long delayMicros) {
            this.sender = sender;
            this.receiver = receiver;
            this.delayMicros = delayMicros;
        }

        /** Schedules {@code onArrival}, or returns false if the message is lost. */
        boolean transmitMessage(Object message, Runnable onArrival) {
            return transmitMessage(message, 0, onArrival);
        }

        boolean transmitMessage(Object message, long deferralMicros, Runnable onArrival) {
            long departureMicros = environment.getNowMicros() + deferralMicros;
            Object content = message instanceof PeerMessage wrapped ? wrapped.unwrapContent() : message;
            for (int index = 0; index < activeFaults.size(); index++) {
                LinkFault fault = activeFaults.get(index);
                if ((fault.messageType().isInstance(message)
                                || fault.messageType().isInstance(content))
                        && fault.affectsLink().test(sender, receiver)) {
                    if (environment.random().drawChance(fault.lossProbability())) {
                        return false;
                    }
                    long delayedMicros = departureMicros + environment.random().drawBetween(0, fault.maxDelayMicros());
                    departureMicros = Math.max(departureMicros, Math.min(delayedMicros, fault.endMicros()));
                }
            }
            // A client connection is one ordered stream.
            Lane lane = message instanceof PeerMessage peerMessage ? Lane.selectFor(peerMessage) : Lane.REPLICATION;
            long arrivalMicros = Math.max(
                    departureMicros + delayMicros + environment.random().drawBetween(0, jitterMicros),
                    earliestArrivalByLane[lane.ordinal()]);
            long durationMicros = message instanceof PeerMessage peerMessage
                    ? computeDurationMicros(peerMessage, lane, arrivalMicros)
                    : 0;
            if (durationMicros > 0) {
                receptions.removeIf(
                        reception -> reception.endMicros < environment.getNowMicros() - MAX_RECEPTION_AGE_MICROS);
                receptions.add(new Reception(lane, arrivalMicros, arrivalMicros + durationMicros));
                arrivalMicros += durationMicros;
            }
            earliestArrivalByLane[lane.ordinal()] = arrivalMicros;
            environment.events().scheduleAt(arrivalMicros, onArrival);
            return true;
        }

        private long computeDurationMicros(PeerMessage message, Lane lane, long startMicros) {
            long durationMicros = bytesPerSecond == 0 ? 0 : computeTransmissionMicros(message, bytesPerSecond);
            for (int index = 0; index < activeRates.size() && lane != Lane.FRONTIER; index++) {
                LinkRate rate = activeRates.get(index);
                if (rate.affectsLink().test(sender, receiver)) {
                    durationMicros = Math.max(
                            durationMicros,
                            Math.min(
                                    computeTransmissionMicros(message, rate.bytesPerSecond()),
                                    rate.endMicros() - startMicros));
                }
            }
            return durationMicros;
        }

        private static long computeTransmissionMicros(PeerMessage message, long bytesPerSecond) {
            return Codecs.countBytes(message) * EventQueue.SECOND / bytesPerSecond;
        }

        /** See {@link io.causalkv.protocol.host.PeerNetwork#hasSlowInboundMessage}. The sender learns of it after the link's delay. */
        boolean hasSlowMessage(Lane lane, long timeoutMicros, boolean atSender) {
            long nowMicros = environment.getNowMicros() - (atSender ? delayMicros : 0);
            return receptions.stream()
                    .anyMatch(reception -> reception.lane == lane
                            && Math.min(nowMicros, reception.endMicros) - reception.startMicros > timeoutMicros / 4
                            && nowMicros < reception.endMicros + timeoutMicros);
        }

        boolean isReceivingMessage(Lane lane) {
            long nowMicros = environment.getNowMicros();
            return receptions.stream()
                    .anyMatch(reception -> reception.lane == lane
                            && reception.startMicros <= nowMicros
                            && nowMicros < reception.endMicros);
        }
    }
}

package io.causalkv.simulator.host;

import io.causalkv.core.map.Site;
import io.causalkv.protocol.host.Lane;
import io.causalkv.protocol.message.PeerMessage;
import io.causalkv.simulator.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Delays, orders and drops the messages between endpoints. */
public final class Network {
    private static final long LOCAL_DELAY_MICROS = 200;

    private final Environment environment;
    private final long jitterMicros;
    private final IntFunction<Site> sitesById;
    private final List<LinkFault> activeFaults = new ArrayList<>();

    Network(Environment environment, long jitterMicros, IntFunction<Site> sitesById) {
        this.environment = environment;
        this.jitterMicros = jitterMicros;
        this.sitesById = sitesById;
    }

    public void addFault(LinkFault fault) {
        activeFaults.add(fault);
        environment.events().scheduleAt(fault.endMicros(), () -> activeFaults.remove(fault));
    }

    Link openLink(Endpoint sender, Endpoint receiver) {
        long delayMicros = sender.siteId() == receiver.siteId()
                ? LOCAL_DELAY_MICROS
                : sitesById.apply(sender.siteId()).roundTripMicros().get(receiver.siteId()) / 2;
        return new Link(sender, receiver, delayMicros);
    }

    /** One direction between two endpoints. */
    final class Link {
        private final Endpoint sender;
        private final Endpoint receiver;
        private final long delayMicros;
        private final long[] earliestArrivalByLane = new long[Lane.values().length];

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
            earliestArrivalByLane[lane.ordinal()] = arrivalMicros;
            environment.events().scheduleAt(arrivalMicros, onArrival);
            return true;
        }
    }
}

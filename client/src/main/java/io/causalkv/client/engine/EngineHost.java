package io.causalkv.client.engine;

import io.causalkv.client.model.Address;
import java.util.random.RandomGenerator;

/** The clock, randomness and network of a {@link ClientEngine}. */
public interface EngineHost {
    /** Returns a time that never decreases, from an arbitrary origin. */
    long getMonotonicMicros();

    /** Returns whether the engine runs inside a node, so that a suspension of the machine stops that node's time too. */
    default boolean isInsideNode() {
        return false;
    }

    /** Returns the source of version ids and jitter. No two engines may produce the same sequence. */
    RandomGenerator getRandom();

    /** Starts to connect. The listener is not called before this method returns. */
    Connection openConnection(Address address, ConnectionListener listener);

    /** As {@link #openConnection}, for a connection whose hello asks the node to forward its requests. */
    default Connection openGatewayConnection(Address address, ConnectionListener listener) {
        return openConnection(address, listener);
    }
}

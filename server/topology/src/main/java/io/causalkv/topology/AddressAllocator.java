package io.causalkv.topology;

import io.causalkv.core.map.Site;

/** Supplies the address of each new node. */
@FunctionalInterface
public interface AddressAllocator {
    /** Gives every node {@link NodeAddress#NONE}. */
    AddressAllocator NONE = (nodeId, site, index) -> NodeAddress.NONE;

    NodeAddress allocateAddress(int nodeId, Site site, int index);
}

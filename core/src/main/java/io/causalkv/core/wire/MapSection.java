package io.causalkv.core.wire;

import static io.causalkv.core.wire.Fields.readList;
import static io.causalkv.core.wire.Fields.readVarInt;
import static io.causalkv.core.wire.Fields.writeList;
import static io.causalkv.core.wire.Fields.writeVarLong;

import io.causalkv.core.Limits;
import io.causalkv.core.context.NodeSet;
import io.causalkv.core.map.ClusterMap;
import io.causalkv.core.map.ClusterProperties;
import io.causalkv.core.map.ClusterProperties.ControlReset;
import io.causalkv.core.map.HomePolicy;
import io.causalkv.core.map.Keyspace;
import io.causalkv.core.map.LeaseGrantorTerm;
import io.causalkv.core.map.ReplacementPolicy;
import io.causalkv.core.map.Site;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/**
 * The fields that a {@link ClusterMap} has gained since format version 1. Each section has a tag, which is never reused,
 * and a length, so a client skips the sections of later releases.
 */
enum MapSection {
    FEATURE_LEVEL(1) {
        @Override
        void writeFields(ByteBuf output, ClusterMap map) {
            if (map.getProperties().featureLevel() != ClusterProperties.DEFAULT.featureLevel()) {
                writeVarLong(output, map.getProperties().featureLevel());
            }
        }

        @Override
        ClusterMap readFields(ByteBuf input, ClusterMap map) {
            return map.withProperties(map.getProperties().withFeatureLevel(readVarInt(input)));
        }
    },
    NEXT_IDS(2) {
        @Override
        void writeFields(ByteBuf output, ClusterMap map) {
            ClusterProperties properties = map.getProperties();
            if (properties.nextNodeId() > 0) {
                writeVarLong(output, properties.nextNodeId());
                writeList(output, properties.nextIndexes(), (buffer, index) -> writeVarLong(buffer, index));
            }
        }

        @Override
        ClusterMap readFields(ByteBuf input, ClusterMap map) {
            return map.withProperties(map.getProperties()
                    .withNextIds(readVarInt(input, Limits.MAX_NODE_ID + 1), readList(input, Fields::readVarInt)));
        }
    },
    CONTROL_RESETS(3) {
        @Override
        void writeFields(ByteBuf output, ClusterMap map) {
            List<ControlReset> resets = map.getProperties().resets();
            if (!resets.isEmpty()) {
                writeList(
                        output,
                        resets,
                        (buffer, reset) -> buffer.writeInt(reset.baseEpoch()).writeInt(reset.firstEpoch()));
            }
        }

        @Override
        ClusterMap readFields(ByteBuf input, ClusterMap map) {
            List<ControlReset> resets = readList(input, buffer -> new ControlReset(buffer.readInt(), buffer.readInt()));
            return map.withProperties(map.getProperties().withResets(resets));
        }
    },
    UNLISTED_KEYSPACES(4) {
        @Override
        void writeFields(ByteBuf output, ClusterMap map) {
            if (map.getKeyspaces().stream().anyMatch(Keyspace::allowsUnlisted)) {
                map.getKeyspaces().forEach(keyspace -> output.writeBoolean(keyspace.allowsUnlisted()));
            }
        }

        @Override
        ClusterMap readFields(ByteBuf input, ClusterMap map) {
            List<Keyspace> keyspaces = new ArrayList<>();
            for (Keyspace base : map.getKeyspaces()) {
                keyspaces.add(new Keyspace(base.name(), base.replicaCount(), base.regions(), input.readBoolean()));
            }
            return map.withKeyspaces(keyspaces);
        }
    },

    /** Follows {@link #UNLISTED_KEYSPACES}, which creates the keyspaces again. */
    KEYSPACE_SETTINGS(85) {
        @Override
        void writeFields(ByteBuf output, ClusterMap map) {
            if (map.getKeyspaces().stream()
                    .anyMatch(keyspace -> !keyspace.settings().isEmpty())) {
                map.getKeyspaces().forEach(keyspace -> Fields.writeTaggedFields(output, keyspace.settings()));
            }
        }

        @Override
        ClusterMap readFields(ByteBuf input, ClusterMap map) {
            List<Keyspace> keyspaces = new ArrayList<>();
            for (Keyspace base : map.getKeyspaces()) {
                keyspaces.add(base.withSettings(Fields.readTaggedFields(input)));
            }
            return map.withKeyspaces(keyspaces);
        }
    },

    HOME_POLICIES(8) {
        @Override
        void writeFields(ByteBuf output, ClusterMap map) {
            if (!map.getSites().stream().map(Site::homePolicy).allMatch(HomePolicy.DEFAULT::equals)) {
                for (Site site : map.getSites()) {
                    writeVarLong(output, site.homePolicy().weight());
                    writeVarLong(output, site.homePolicy().allowedWriteMicros());
                }
            }
        }

        @Override
        ClusterMap readFields(ByteBuf input, ClusterMap map) {
            List<Site> sites = new ArrayList<>();
            for (Site base : map.getSites()) {
                sites.add(base.withHomePolicy(new HomePolicy(readVarInt(input), readVarInt(input))));
            }
            return map.withSites(sites);
        }
    },
    /**
     * The uninformed members of a term follow it as a term of site {@link #UNINFORMED_SITE_ID}. A node that supports only
     * feature level 2 ignores such a term but forwards it, whereas it drops a section that it does not know.
     */
    LEASE_GRANTOR_TERMS(9) {
        @Override
        void writeFields(ByteBuf output, ClusterMap map) {
            List<LeaseGrantorTerm> terms = new ArrayList<>();
            for (LeaseGrantorTerm term : map.getProperties().leaseGrantorTerms()) {
                terms.add(term);
                if (!term.uninformedIds().isEmpty()) {
                    terms.add(new LeaseGrantorTerm(
                            UNINFORMED_SITE_ID,
                            0,
                            term.uninformedIds().stream().boxed().toList()));
                }
            }
            if (!terms.isEmpty()) {
                writeList(output, terms, (buffer, term) -> {
                    writeVarLong(buffer, term.siteId());
                    writeVarLong(buffer, term.firstEpoch());
                    writeList(buffer, term.nodeIds(), (element, nodeId) -> writeVarLong(element, nodeId));
                });
            }
        }

        @Override
        ClusterMap readFields(ByteBuf input, ClusterMap map) {
            List<LeaseGrantorTerm> entries = readList(
                    input,
                    buffer -> new LeaseGrantorTerm(
                            readVarInt(buffer),
                            readVarInt(buffer),
                            readList(buffer, element -> readVarInt(element, Limits.MAX_NODE_ID))));
            List<LeaseGrantorTerm> terms = new ArrayList<>();
            for (LeaseGrantorTerm entry : entries) {
                if (entry.siteId() != UNINFORMED_SITE_ID) {
                    terms.add(entry);
                } else if (terms.isEmpty()) {
                    throw Fields.createMalformed(
                            "the uninformed lease grantors " + entry.nodeIds() + " follow no term");
                } else {
                    int lastIndex = terms.size() - 1;
                    NodeSet uninformedIds = NodeSet.of(
                            entry.nodeIds().stream().mapToInt(id -> id).toArray());
                    terms.set(lastIndex, terms.get(lastIndex).withUninformedIds(uninformedIds));
                }
            }
            return map.withProperties(map.getProperties().withLeaseGrantorTerms(terms));
        }
    },
    DEAD_NODES(10) {
        @Override
        void writeFields(ByteBuf output, ClusterMap map) {
            if (!map.getProperties().deadNodeIds().isEmpty()) {
                ContextCodec.writeNodeSet(output, map.getProperties().deadNodeIds());
            }
        }

        @Override
        ClusterMap readFields(ByteBuf input, ClusterMap map) {
            return map.withProperties(map.getProperties().withDeadNodeIds(ContextCodec.readNodeSet(input)));
        }
    },
    /** Only stored maps have this section. {@link #LEASE_GRANTOR_TERMS} now has its content. */
    UNINFORMED_LEASE_GRANTORS(11) {
        @Override
        void writeFields(ByteBuf output, ClusterMap map) {}

        @Override
        ClusterMap readFields(ByteBuf input, ClusterMap map) {
            List<LeaseGrantorTerm> terms = new ArrayList<>();
            for (LeaseGrantorTerm base : map.getProperties().leaseGrantorTerms()) {
                terms.add(base.withUninformedIds(ContextCodec.readNodeSet(input)));
            }
            return map.withProperties(map.getProperties().withLeaseGrantorTerms(terms));
        }
    },

    REPLACEMENT_POLICY(115) {
        @Override
        void writeFields(ByteBuf output, ClusterMap map) {
            ReplacementPolicy policy = map.getProperties().replacementPolicy();
            if (!policy.equals(ReplacementPolicy.DEFAULT)) {
                writeVarLong(output, policy.timeoutSeconds());
                ContextCodec.writeNodeSet(output, policy.spareNodeIds());
                writeVarLong(output, policy.copyMegabytesPerSecond() - 1);
            }
        }

        @Override
        ClusterMap readFields(ByteBuf input, ClusterMap map) {
            var policy = new ReplacementPolicy(
                    readVarInt(input),
                    ContextCodec.readNodeSet(input),
                    1 + readVarInt(input, ReplacementPolicy.MAX_COPY_MEGABYTES_PER_SECOND - 1));
            return map.withProperties(map.getProperties().withReplacementPolicy(policy));
        }
    };

    private static final int UNINFORMED_SITE_ID = Integer.MAX_VALUE;

    private final int tag;

    MapSection(int tag) {
        this.tag = tag;
    }

    int getTag() {
        return tag;
    }

    /** Writes nothing if the fields have their default values, which omits the section. */
    abstract void writeFields(ByteBuf output, ClusterMap map);

    /** Returns a copy of {@code map} with the fields that {@code input} holds. */
    abstract ClusterMap readFields(ByteBuf input, ClusterMap map);
}

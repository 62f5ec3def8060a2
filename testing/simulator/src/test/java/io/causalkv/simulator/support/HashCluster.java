package io.causalkv.simulator.support;

import static io.causalkv.simulator.support.TransactionCluster.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.causalkv.core.Expiration;
import io.causalkv.core.Key;
import io.causalkv.core.KeyRange;
import io.causalkv.core.PartitionHeader;
import io.causalkv.core.Version;
import io.causalkv.core.Versioned;
import io.causalkv.core.WriteItem;
import io.causalkv.core.context.Context;
import io.causalkv.core.transaction.Step;
import io.causalkv.core.transaction.Transaction;
import io.causalkv.core.wire.Reply;
import io.causalkv.core.wire.Request;
import io.causalkv.protocol.host.ProtocolConfig;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Operations on the hash {@link TransactionCluster#KEY}, whose replicas are the nodes 0 to 2. */
public final class HashCluster {
    public static final KeyRange ALL_ITEMS = new KeyRange(KEY, null);
    public static final Key TOMBSTONE_KEY = PartitionHeader.createTombstoneKey(KEY);

    public final TransactionCluster cluster;

    public HashCluster(ProtocolConfig config) {
        this(TransactionCluster.startWithLeader(config));
    }

    public HashCluster(TransactionCluster cluster) {
        this.cluster = cluster;
    }

    public static Key toField(String name) {
        return KEY.withSortKey(TransactionCluster.encodeText(name));
    }

    public static List<String> listNames(Reply.Page page) {
        return page.items().stream()
                .map(item -> new String(item.sortKey(), StandardCharsets.UTF_8))
                .toList();
    }

    /** Returns a write at the present time that puts the fields {@code putNames}, and deletes {@code deletedKeys}. */
    public Request.Write createWrite(Context context, List<String> putNames, List<Key> deletedKeys) {
        var version = new Version(Math.max(cluster.nodes.getClusterTimeMicros(), context.getMaxPosition() + 1), 7);
        var items = new ArrayList<WriteItem>();
        putNames.forEach(name -> items.add(createItem(toField(name), version, name)));
        deletedKeys.forEach(key -> items.add(createItem(key, version, null)));
        items.sort(Comparator.comparing(WriteItem::key));
        return new Request.Write(0, items, context, false);
    }

    public Context putFields(int nodeId, Context context, String... names) {
        return cluster.sendWrite(nodeId, createWrite(context, List.of(names), List.of()));
    }

    public Context deleteField(int nodeId, Context context, String name) {
        return cluster.sendWrite(nodeId, createWrite(context, List.of(), List.of(toField(name))));
    }

    /** Writes the partition tombstone, and no tombstone of a field. */
    public Context deleteHash(int nodeId, Context context) {
        return cluster.sendWrite(nodeId, createWrite(context, List.of(), List.of(KEY, TOMBSTONE_KEY)));
    }

    public Context setExpiry(Context context, long expiry) {
        var step = new Step.ExpirePartition(KEY, new Expiration(expiry, false), true);
        Reply reply = cluster.sendRequest(0, new Request.Transact(0, Transaction.of(step), context));
        assertThat(TransactionCluster.toOutcome(reply).getLastResult().number()).isPositive();
        return ((Reply.Transacted) reply).context();
    }

    public Reply.Value getField(int nodeId, Context context, String name, Request.ReadMode mode) {
        Reply reply = cluster.sendRequest(nodeId, new Request.Get(0, toField(name), context, mode, false));
        assertThat(reply).isInstanceOf(Reply.Value.class);
        return (Reply.Value) reply;
    }

    public Reply.Page scanPage(int nodeId, Context context, KeyRange range, int limit, Request.ScanMode mode) {
        Reply reply = cluster.sendRequest(
                nodeId, new Request.Scan(0, range, limit, context, false, false, Request.Scan.SINGLE_PAGE, mode));
        assertThat(reply).isInstanceOf(Reply.Page.class);
        return (Reply.Page) reply;
    }

    /** Returns the names of all items, from one snapshot. */
    public List<String> readHash(int nodeId, Context context) {
        Reply reply = cluster.sendRequest(
                nodeId, new Request.Scan(0, ALL_ITEMS, 10_000, context, false, false, Request.Scan.NEW_SNAPSHOT));
        assertThat(reply).isInstanceOf(Reply.SnapshotPage.class);
        return listNames(((Reply.SnapshotPage) reply).page());
    }

    private static WriteItem createItem(Key key, Version version, @Nullable String text) {
        return new WriteItem(
                key, version, text == null ? null : TransactionCluster.encodeText(text), Versioned.NO_EXPIRY);
    }
}
